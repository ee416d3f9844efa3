# One account's temporary tables filled every host's disk

- **Promise:** O20, F20
- **State:** fixed
- **Test:** `LimitsTest.temporaryTablesOfAllAnAccountsStreamsStayOutOfTheDisksReserve`, `DiskRoomTest`
- **Cost:** with under a quarter of the reserve free, a sort that spills fails; time not measured

An independent test of the ledger left 55 streams open on each host, each with a temporary table of 15 MiB, and two hosts stopped. Each
stream was granted 16 MiB whatever the disk had left.

`Scratch` now counts temporary files by account. The 16 MiB are the account's, and nobody gets any in the last quarter of the reserve, so
many accounts cannot do the same. Beyond them, streams with temporary tables may hold twice what they leave free above the reserve. That
rule for all temporary files would have refused large sorts at the second stage, where reads are promised, so those may still go to half of
the reserve. The test failed on 923f892 and passes now. The script was seen to fail there, and holds with the fix.
