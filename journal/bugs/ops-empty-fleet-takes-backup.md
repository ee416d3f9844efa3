# Nodes that started empty took over a lost fleet's backup

- **Promise:** O30, O33, O34
- **State:** fixed
- **Test:** UploaderTest.fleetThatWasSetBackLeavesItsBackupAloneHoweverFarItGoesOn
- **Cost:** see the main entry

An independent test of the operator's tools found it. The cause and the fix are those of
[ops-set-back-fleet-takes-backup](ops-set-back-fleet-takes-backup.md). An export also looks its organization up at the time that it is asked for. The tester saw the script fail, and it holds with the fix.
