# Regular expressions, and editions of the functions

Testers found three bugs in RE2/J 1.8: [an endless loop](bugs/regexp-never-ends.md), [a wrong case](bugs/regexp-wrong-case.md) and [old tables](bugs/regexp-misses-letters.md).
All three are in how its parser decides which characters a part of the pattern matches.

## The matching

| Way | Outcome |
|---|---|
| SafeRE 1.1.0 | Tried. It has the JDK's syntax: `(?i)é` missed `É`, `[[:alpha:]]` missed `z`, and `\p{Greek}` was an error. |
| An engine of our own | Set aside. RE2/J must stay until the finalize in any case. |
| Spell each set out from ICU | Set aside after reading the parser. It copies the rest of the pattern three times for each range, and `\pL` has about 700 ranges. A limit on that would have refused patterns that 0.4.0 has stored. |
| Map the text to a small alphabet | Set aside on paper. It needs a look-up for each character, and still a limit. |
| **Compile with placeholders, and put ICU's sets into the program** | Chosen. It reads four private fields of a library whose version is pinned, and every test of a pattern fails if one of them moves. |

Our first guess was that the wrong case needed a class such as `[Yy]`. But RE2/J makes that class from `Y|y` too, so alternatives are kept apart as well.

## What indexes hold

A node of 0.4.0 may lead a shard until the finalize, so the old results must last that long, and indexes must then be rebuilt. The level can rise in the middle of a transaction.

| The edition is chosen | What goes wrong, by reasoning |
|---|---|
| At each call, by the node's level | An open transaction deletes index entries that were never made. |
| When a node starts, as its SQLite is | Every upgrade needs a second round of restarts, and so does a new fleet. |
| When a database wakes | A busy one keeps the wrong answers. |
| When a request starts | While it waits for the lock, another stream commits an index of the other edition. |
| **When a snapshot is taken** | Chosen. |

A snapshot has the first edition while the fleet is at level 4, or while its header has the old mark and an index may rest on a regular expression. Its commit writes the mark of the edition that it used.
The upgrade that already served a new SQLite rebuilds those indexes, before the next request that has no transaction and no settings of its own.

A tester then found [three things that this missed](bugs/finalize-and-regular-expressions.md).
