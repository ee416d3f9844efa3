# Some fixes refuse more than they need to

- **Promise:** With nothing broken, every call is served
- **State:** open
- **Test:** none
- **Cost:** none

Independent testers of the fixes found these. Release 0.4.0 has none of them. Each fix stays, since the bug that it mends is worse. No further fix was tried.

| Seen | Cause |
|---|---|
| A `VALUES` of 5,000 computed rows and a blob of 2 MB was refused as too big, in one run. | Probably the bound on calls in a row counts across those rows. |
