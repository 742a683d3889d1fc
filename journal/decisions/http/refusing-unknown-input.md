# Refusing what a call would pass over

`GET /v1/accounts/7?windw=0` answered from the latest window with a 200. Endpoints asked for the parameters that they knew, and
nothing looked at the rest. A search for the same kind found more, each confirmed by a test against the old code:

| Request | What it did |
|---|---|
| `POST /v1/lookup` with `"window": 0` in its body | read the latest window |
| `DELETE /v1/watchlists/case` with `{"accounts": [1]}` | deleted the whole list |
| `GET /v1/windows/1/links?window=0` | read window 1 |
| `POST /v1/links?dry_run=true` | took the links |
| `POST /v1/deny-list/add` with `"ttl": "1h"` | denied for good |

## Where the check lives

| Option | Why not, or why |
|---|---|
| Note which parameters an endpoint reads, and refuse the rest before the reply | It needs no lists, but by then a write has happened. |
| Read the names from `openapi.json` at run time | One list only, but a slip in a document would change what a node accepts, and a store's key columns are not in it. |
| Each route names its parameters, and the router checks them first | Chosen. A route that forgets one refuses it, which its first test shows. `OpenApiIT` compares each route's list with the document. |

There is no exception for the console's own files or for `/metrics`, so a link to `/?utm_source=x` is a 400. The console keeps its
state in the fragment.

Links and records keep their unknown fields, because they often come from a feed with many more columns. The exception is `op`, with
which change feeds mark a deletion. Its name is matched in any case, as its value is.

The body of a `GET` is refused by its headers alone. Reading it, to let `{}` through as on a `POST`, would let a caller without a
token hold one of the few threads of `/health` by sending slowly.

## HEAD

Jetty drops the body of a reply to `HEAD`, so routing it as a `GET` is enough for short replies. A stream would have gone on
for ever, or read a whole export. Ending it when it is opened would be too early: an export learns that its links are gone only when it
reads them, and would get a 200 where `GET` has a 410. So the endpoint runs until its first bytes would be sent.

## Time-outs under JDK 26

JDK 26 extends `HttpRequest.timeout` to the body (JDK-8208693). The client now sets none, and waits for the headers itself. It does
so on a virtual thread, because `sendAsync` hands its result over in the common pool, which the calling program may keep busy. No JDK 26
was at hand, so the test of a slow export has run only on JDK 25, where the old code passes it too.
