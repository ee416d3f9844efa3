# A fleet's restore kept a delete and lost the copy that a restore in place had made

- **Promise:** O33
- **State:** fixed, but for a limit
- **Test:** `RestoredCopyTest`
- **Cost:** With a backup, a restore from another database waits for an upload, for at most 3 s.

The tester of the operator's tools found it beside [the fix for branches](restore-loses-renamed.md).

**Cause.** Only branches held their source's delete back. A restore in place never reaches the sequencer.

**Fix.** It has its shard upload before it answers.

**The limit.** It succeeds even if that upload fails, since a repeat would replace later writes. The fleet cannot know that an import or an app's own writes are a copy. In these cases the source is still in the backup.
