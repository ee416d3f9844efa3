# The status is clean while a certificate has expired

- **Promise:** O10
- **State:** fixed
- **Test:** `node.CertificateWatchTest.oneThatHasExpiredIsMoreThanAWarning`
- **Cost:** that node's `/ready` fails until the certificate is renewed

An independent test of the operator's tools left this as a lead. A running node was given a certificate that ended 12 s later. After that nothing was stuck, and a warning said that it "expires".

**Cause.** Open connections outlast a certificate, so the node still answers. But a peer that restarts cannot connect to it, and it cannot restart itself.

**Fix.** A certificate that has expired is listed under `Stuck`.
