# A `content=` table that is named as a shadow table cannot be written

- **Promise:** P15, P19
- **State:** open
- **Test:** `sql.KnownBugsTest.aContentTableCanBeWrittenWhateverItsName`, expected to fail; `GuardTest.contentTableThatIsNamedAsAShadowSaysHowToFreeIt`
- **Cost:** none

An independent test of clients found it. The ordinary table `pages_content`, behind the FTS5 table `pages`, gets "may not be modified".

**Cause.** SQLite's defensive mode knows a shadow table by its name alone. The mode is one switch for the connection, and it is what keeps tenants from writing corrupt full-text and R-tree pages that the host's process then parses. It was not turned off.

The error now names the cause and the way out: make the full-text table again under another name, which keeps the rows.
