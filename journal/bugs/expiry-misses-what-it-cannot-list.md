# Deleted data stayed in what the expiry could not list

- **State:** fixed, but not tried on Google Cloud Storage
- **Test:** `StoresTest.aPurgeDeletesOldHiddenVersionsBeforeTheirMarkersAndWarnsUntilItHas` and `aFailedPutLeavesNoDraftAndThatOfACrashIsPurged`

The testers of backups and of outside systems each found a case. A host that was killed in a put left a hidden draft with a tenant's rows in the backup folder. And versions from a time when the keys could not delete them stayed in a bucket, while the warning ended once the right was granted.

The expiry deletes what it lists, and a listing shows neither. The sequencer now has each place purge what is hidden and older than the retention, and warns until such a purge has succeeded. A put that fails removes its own draft.

The purge goes by the listing of versions, and not by delete markers, so it may also serve a store that has none. Google's [list of headers](https://cloud.google.com/storage/docs/xml-api/reference-headers) has no delete marker. Whether its listing has S3's form was not confirmed, so the manual says to turn versions off there.
