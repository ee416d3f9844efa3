# On Arm's SQLite, an upgrade threw, and a dump's extreme reals lost their last bit

- **Promise:** O19, P20
- **State:** fixed
- **Test:** `IndexUpgradeTest` and `ConversionTest.everyRealAndEveryByteSurvivesADump`, run by `bin/test-arm-sqlite`
- **Cost:** a dump writes a real above about 1e60 or below about 1e-60 as a product

**Found by** a review of the known bugs' causes, and then by the first run of the SQL tests on the x86 build of 3.51.2. Neither was run on an Arm machine.

**The upgrade.** To respell a full-text index, it asks SQLite for 15 digits. Version 3.51.2 has no such setting, and the call threw. That version always uses 15 digits, so the call is now left out before 3.52.

**The dump.** Version 3.51.2 misreads the last bit of many reals with large exponents, such as `4.1240804236895586E-89`, so importing our own dump changed them.
The dump already wrote the very smallest reals as exact products with a power of two, for the sake of 3.40. It now does so outside 2^-200 to 2^200.
