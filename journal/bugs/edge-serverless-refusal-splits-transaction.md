# A 400 inside a transaction of @tursodatabase/serverless committed part of it

- **Promise:** D3, P2
- **State:** fixed
- **Test:** `TrackedTransactionsTest.aBodyThatCannotBeReadIsRefusedSoToo`
- **Cost:** see the main entry

Found by an independent test of the edge. With no fault, half an emoji in the second of three inserts left the third alone in the table.
The cause and the fix are those of [clients-serverless-half-transaction](clients-serverless-half-transaction.md). The script failed on
923f892 and passes with the fix.
