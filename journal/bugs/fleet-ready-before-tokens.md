# A restarted edge refused API tokens just after it was ready

- **Promise:** B7
- **State:** fixed
- **Test:** `StaleRoutingTest`, as in [the main entry](routing-revoked-token-after-pause.md)
- **Cost:** none of its own

Found by an independent test of fleets, once in each of three re-adds. The edge asked only its own replica, whose age is unknown until it is first fed. Since 43225e5 it goes on
to a replica that is current. In five restarts on an old disk, the first call after `/ready` got 200 each time. A re-add was not repeated.
