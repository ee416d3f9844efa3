# Cold starts and planned stops

## A cold JVM

**Problem.** A fresh node loads its classes on the loop, and compiles for a minute or more.

Measured on five nodes of two processors each (`-XX:ActiveProcessorCount=2`), restarted together, and
then given 500 new databases and 10 s of 1,500 queries a second. The 32-core machine was at a load of
about 70, so the times are several times those of a quiet one, and only the ratios mean anything. Two
runs each, alternating.

| | Plain | With a JDK AOT cache |
|---|---|---|
| Until a node listens | 10.6 and 7.7 s | 5.0 and 4.0 s |
| CPU of all nodes by then | 33 and 31 s | 21 and 20 s |
| CPU of all nodes for that first load | 82 and 69 s | 68 and 59 s |
| Its p99 for reads | over 10 s, and 8.0 s | over 10 s, and 1.4 s |

The cache halves the start. The guess that its method profiles would remove most of the compiling was
wrong: JDK 25 stores no machine code, and the first load costs only about 15% less.

| Option | Verdict |
|---|---|
| Train in every build | It takes a minute or more and needs ports, and the first `up` would wait for it. |
| Ship the cache in the archive | It fits one exact JDK build, which the archive does not carry. |
| `bin/warm`, once on each installation | Chosen. A node uses the cache if it is there. |
| Rehearse a load before listening | Only reasoned about. It spends the same CPU sooner, and lengthens every recovery. |

## A planned stop

Handing the shards over was not enough. Stopping each of five nodes in turn under six writers cut
off the requests that were inside the stopping edge, whose outcome the client could not know. The edge
now stops accepting, answers for one more second with `Connection: close`, and waits up to 5 s for the
last request. Closing idle connections at once was set aside, because that races with the client's next
request. In `e2e/src/restart.test.ts` the only errors left are refused connections, which sent nothing.
