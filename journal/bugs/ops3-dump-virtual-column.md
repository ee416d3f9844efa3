# A dump could not be imported if a virtual column failed for one row

- **Promise:** P22, P24
- **State:** fixed
- **Test:** `ConversionTest.virtualColumnThatFailsHidesNoMisfit`, `virtualColumnThatFailsHidesNoTornIndex`, `ConversionTest.whatCannotBeReadOrComputedComesBack`
- **Cost:** a dump computes every virtual column once; not measured

An independent test of exports added `a AS (doc ->> 'a')` to a table with one row that is no JSON, which SQLite allows. The dump's `INSERT` computed the column, and failed.

The dump now defines such columns as `AS (NULL)` until the rows are in. It does not if a stored column or a constraint's index may rest on them, which would then be wrong; `ADD COLUMN` cannot lead to that.

Two more faults lay behind it. The failing column ended the dump's `quick_check`, so misfit values after it were missed and would have been converted: the check now runs on the loose definition.
It also ended the import's `integrity_check`, which refused the dump. That now goes on table by table, and rebuilds the indexes of a table that it cannot finish.

`quick_check` cannot find these columns, since it computes none that lacks a type. They are computed by a query.
