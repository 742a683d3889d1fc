# A host name with an underscore, and the console behind a proxy

**How they showed.** The commands called a node's own URL "not a URL" when Docker had named it `fraud_windlass_1`. Behind a proxy that ends TLS or rewrites `Host`, the console stayed empty: its own script got a 403.

**Causes.** Java's URLs see no host in such a name, and its HTTP client refuses them. And the guard against other sites compared `Origin` with the node's own scheme and `Host`, both of which a proxy changes.

**Fixes.** The client looks such a name up itself, and calls the address. With TLS that would defeat the check of the certificate, so there the refusal names the underscore.
The guard believes a browser that says `Sec-Fetch-Site: same-origin`, which no page can set. Browsers send that only over TLS, so it also takes an origin that is a name in `--http-host`. Another port of that name is still another site.

**Tests.** `UrlsTest`, and seven more rows in `ProtocolTest.answersOnlyItsOwnSite`. That the client reaches such a name was checked on a real node with a hosts file of its own.
