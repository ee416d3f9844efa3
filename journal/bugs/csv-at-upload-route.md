# CSV that is uploaded over HTTP gets a bare syntax error

- **Promise:** an error names its cause
- **State:** fixed
- **Test:** `OtherExportersTest.aSpreadsheetIsRefusedWithTheWayToImportIt`
- **Cost:** none

**Found by** the review of the imports.

**Cause.** Only the command reads CSV. The edge took all text for SQL.

**Fix.** If the text starts with no statement, and its first line has a delimiter, the error says that it is not SQL and names the command.
