# An import reads CRLF inside values as LF

- **Promise:** P20
- **State:** fixed
- **Test:** `LineEndsTest.aLineEndInAValueIsNeverGuessedAt`, and the same in `ScriptLinesTest`
- **Cost:** such a script now needs an option

The manual admitted it: in a dump whose lines all end in CRLF, a CRLF inside a value becomes LF.

**We first held that no fix is possible,** because two databases give the same bytes. One has `a<LF>b`, and its dump's line ends were converted by an editor or by
Git. The other has `a<CR><LF>b`, no value with a lone LF, and an exporter that ends lines in CRLF and writes values raw. Whichever reading is chosen changes the other's value.

| Choice | Result |
|---|---|
| Read it as LF, as 0.4.0 does | A converted file gives the same as the clean one. The `sqlite3` shell 3.40 does the same: tried, it stored `610A62`. |
| Keep the CR | Every converted file with a value or a trigger of several lines changes. |
| Refuse a file that has such a value | The same files cannot be imported at all, though dumps with CRLF are promised. |

One lone LF anywhere in the file settles it, and then nothing is changed. Flotilla's own dumps and the shell's escape line ends in values, so they are never in doubt.

**Fix.** A reviewer pointed out that the doubt can be detected. A converted line end inside quotes is now refused with its line, and `--quoted-line-ends` gives either reading.
`flotilla shell` and `flotilla migrate` made the same guess, and have the same option.
