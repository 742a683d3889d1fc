# Ordinary set-ups of Kafka and Kubernetes did not work

**Found by** reading the libraries' sources against ours (a model), and then shown with real brokers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A login with OAuth ended in `NoClassDefFoundError`. | Kafka's clients need jose4j, and do not declare it. The module's tests had it through the broker. | It is shipped. Naming another validator would have left a client that checks tokens against a key set broken. | `NetworkSettingsIT` |
| A broker with only an IPv6 address looked like an endless outage. | The launcher confined every command to IPv4. | Only nodes, and the programs that start them, are confined. | `NetworkSettingsIT` checks the flag, since the tests' own JVM has no IPv6. |
| The same, after any error in the admin client's thread. | That client then fails every call as a time-out, and the source kept it. | The source replaces it. It tries the client first, since several threads see the same death. | `ClientSettingsTest` |
| A source that listed two assignors was refused by its group. | The assignor that compares the sources' fields wrapped only the first. | Each of up to four is wrapped. Kafka tells assignors apart only by their class, so each place has a subclass. | `ClientSettingsTest` |
| A replaced pod was found up to 10 s late. | The JDK remembers a missing name for 10 s, and its security setting wins over the flag in our manifest. | Every command sets that to 1 s. | `NetworkSettingsIT` |
