# A clean stop of the leader cut a script in half

- **Promise:** O14, D7
- **State:** fixed
- **Test:** see [the fix for stored SQL at a clean stop](streams-clean-stop-stored-sql.md)
- **Cost:** the same

Found by an independent check of clients' records: SIGTERM to the leader left a script of 12,000 inserts half applied, with 504.

It has the cause and the fix of that entry. With the fix its script held, in one run of 3 stops and 24 scripts. A script that is still half done 3.5 s after the signal gets 504.
