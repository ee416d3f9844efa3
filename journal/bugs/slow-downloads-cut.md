# Steady downloads were cut once their tenant had filled its share

- **Promise:** With nothing broken, every call is served
- **State:** fixed
- **Test:** `ConnectionWeightsTest.downloadsPastTheirTenantsShareWaitAndNoSlowClientIsDismissed`
- **Cost:** A tenant's stalled downloads can hold up its others for two minutes, which then ends them.

A tester of [the pool of heap](../one-heap-pool.md) found this regression. Of 500 replicas that each pulled 20 MB at 100 kB a second, 377 and 392 were cut in two runs. Release 0.6.0 served all. The earlier script had looked only at the status line.

**Cause.** A download that had to wait for its own tenant's share counted as a refusal. After a refusal, the edge dismisses every client that has kept it waiting for 2 s, and a steady slow reader does.

**Fix.** Such a wait does not count. A first try let it count after 30 s. A download that has just sent a piece also leaves room for those that wait, or it would always take its own room again. No test covers that second rule.

**A second cause.** Between 12 and 32 of the 500 were still cut in four runs. We blamed the 30 s, wrongly: nobody had been dismissed. The host's new bound on answers that wait for links refused pieces at once, and the edge gave up after four tries in 1.5 s. It now tries for 6 s (`PatientCallsTest`).
