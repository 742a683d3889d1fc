# A node whose machine gives its name to loopback did not start after the upgrade

**Found by** the tester of the fixes to storage (a model).

**How it showed.** Five nodes were listed by name, and each bound its own address. One machine's hosts file had `127.0.1.1` for its own name, as Debian's installer writes it. On 0.3.0 all five were up and
fully replicated. Upgraded, that node waited for good to reach itself. Nothing was lost. With such a line on every voter, 0.3.0 finds no quorum either.

**Cause.** [The check against a second machine](second-machine-with-a-live-id.md) calls the node's own name, and nothing listened at that address.

**Fix.** The check is left out for a name that resolves to a loopback address. The call would not leave the machine, so it could not tell a node from its clone.

**Dropped.** Calling the `--bind` address in that case always reaches the caller, so it comes to the same. Doing so whenever the first call fails would let in every twin.

**Test.** `OwnAddressTest`.

**Cost.** A clone with such a hosts file is let in whatever it binds, and not only with `0.0.0.0`. A list of IP addresses has no such gap. A node that cannot reach itself for another reason, such as
address translation that does not turn back, still waits.
