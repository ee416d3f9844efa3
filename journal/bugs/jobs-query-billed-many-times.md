# A query job ran on a database several times, and billed each run

- **Promise:** a job counts like any other client
- **State:** fixed
- **Test:** `JobsTest.aQueryWithLargeRowsIsBilledOnceOnEachDatabase`
- **Cost:** a query has fewer databases under way; level 5

**Found by** the tester of jobs. A `SELECT *` on 200 databases was billed as 611 requests, and used up their quotas.

**Cause.** A lot threw away finished results that did not fit into one log entry, and they ran again.

**Fix.** Results are kept, and the driver bounds them before it sends a lot. See [the design](../late-lots.md).

**What remains.** A lot whose answer is lost in a fault runs and is billed again, as a client's repeated read is.
