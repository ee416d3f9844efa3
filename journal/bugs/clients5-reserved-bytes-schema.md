# The schema of an imported file with reserved bytes was misread

- **Promise:** D16, D4, C14, P19, U14
- **State:** fixed
- **Test:** `SchemaReaderTest`
- **Cost:** none

An independent test of clients found it. Some builds of SQLite reserve bytes at the end of each page, and an import keeps them. With a definition of over about 4 KB, two branches that differed
only in a default shared pooled connections, and one stored the other's default. In another file the schema stayed unknown, so deletes over the limit were refused (`clients5-reserved-bytes-delete-blocked`).

**Cause.** `SchemaReader` divided a long row between its cell and its overflow pages by the size of a page, and not by the usable size.

**Fix.** It takes the usable size from the header. Nothing else reads b-trees without SQLite.
