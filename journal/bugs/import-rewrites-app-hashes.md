# An import replaces stored values that the app's own function computed

- **Promise:** D4
- **State:** fixed
- **Test:** `ImportedStoredValuesTest.whatTheAppsOwnFunctionStoredIsNeverReplaced`
- **Cost:** such a file is refused

**Found by** the tester of the operator's tools.

**How it showed.** A file had an indexed `digest AS (SHA256(email)) STORED`, from an app whose function gives hex text. After the import, every digest was a blob.

**Cause.** Any difference was taken for an older SQLite's, and computed again. Flotilla's function merely has the same name.

**Fix.** A file is refused if a stored column that rests on an added function differs from what ours gives, since new rows would differ from the old ones too.
A fleet's own file must come back, so there, and in an upgrade, such values are kept.

**Left.** A dump has no stored values, so nothing can show that its function was another.
