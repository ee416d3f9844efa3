# After a shard's restore, a branch got a lost commit's content

- **Promise:** C13, D1
- **State:** fixed
- **Test:** DatabasesTest.aTemplateOfALostCommitDoesNotServeTheNextOfItsVersion
- **Cost:** none

An independent test of the operator's tools branched a database into another region, lost that commit with its shard, wrote again and branched again.
The second branch had the lost content.

An edge kept a template's copies under the source's version, which a restore or an override gives out again. The commit's time is now in the key too.
The tester saw the script fail, and it holds with the fix. The unit test fails without the fix.
