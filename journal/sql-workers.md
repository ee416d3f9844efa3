# The pool of SQL threads

**Problem.** A heavy query must not hold up its neighbours, which asks for many more threads than
cores. But most queries take less time than waking a thread does.

| Option | CPU a task | Verdict |
|---|---|---|
| `Executors.newFixedThreadPool(64)` | 30 and 39 µs | It wakes a thread for each task, and always the coldest. |
| Wake one at a time, the last to sleep; it wakes the next only if work remains | 19 and 18 µs | Chosen. |
| `ForkJoinPool` | not run | It also wakes the last sleeper, but its threads cannot be given the large stack that SQLite needs. |
| Virtual threads | not run | A native call pins its carrier, so as many heavy queries as cores would stop all others. |

Measured with a throwaway program: bursts of 8 equal tasks of a few microseconds each, 200 µs apart,
two runs each, on a 32-core machine at a load of about 45. The figures include the task and the sender.

**Many threads cost memory.** With 60,000 databases under load, a node's resident size was 3,171 MB, of
which `jcmd System.trim_native_heap` returned 655 MB: freed memory that malloc's arenas still held.
Fewer arenas ruin SQLite's scaling, so the JVM trims on a timer instead.
