# Punctual links were late when all certificates expired together

**Found by** a tester of faults (a model), on three and five real nodes.

**How it showed.** The nodes exited 61 s after the expiry. No client got through TLS in that minute, but windows went on closing, and a link that was repeated under its key was `late`.

**Cause.** [A node ends with its certificate](one-expired-certificate.md) as for a restart, which first waits up to a minute for others to take its partitions. All were leaving, so none could. Their ports still took connections, so nothing counted as an outage.

**Fix.** Such a node hands nothing over, and is gone in the last second of its certificate. To the cluster that is a crash, for whose clients windows already wait.

**Weighed and left.** Closing only the clients' ports would keep the handover for one node of many. But ports that refuse connections hold windows for a few seconds only, and not for the whole minute.

**Test.** `ExpiringCertificateIT.nodesWhoseCertificatesEndTogether…`.

**Cost.** One certificate that expires alone costs a failover instead of a handover.
