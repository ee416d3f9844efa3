# Running on Kubernetes

A study's hand-made chart showed what goes wrong. Every pod had every node's secrets. Restarting three StatefulSets together stopped writes for 17 s. A replaced pod took 33 to 36 s to be ready. The one probe that was safe for updates failed on all hosts whenever one was away.

## The shape of the chart

| Option | Verdict |
|---|---|
| One StatefulSet for all hosts, with the site as the ordinal modulo three | Kubernetes would roll it one pod at a time. But it cannot tie an ordinal to a zone, so two replicas could share one unseen. Its pods also share one Secret. |
| One for each site | They all roll at once, and a site's pods share keys. |
| Secrets made by Helm's templates | It would repeat `FleetFile.copyFor` and `Authority` in another language, and could not add or drain a node. |
| A controller that runs all the time | More than the job needs, and it would hold the authority's key for good. |
| **One StatefulSet for each node, updated on delete, and two jobs around Helm's work** | Chosen. The jobs are `fleet init` and `fleet apply`, with the operator's folder kept in a Secret. |

Helm deletes a removed node's StatefulSet between the two jobs, and creates a new one's there too. So the first job drains, and the second forgets. A drain may need the newcomers, which do not run yet, so one upgrade that adds and removes is refused.

The job that replaces pods asks the fleet's `restart_obstacle`. An eviction cannot, and goes by readiness. The startup probe bridges that: a pod is not ready until `/started` has passed once, and only the edge's probe counts afterwards.
My first plan was the metrics port's `/ready` for that. With one zone lost for good, no restarted pod would ever have joined the Service. So other nodes' faults count only for 30 s.

## The image

The study built a base with `mmdebstrap` in 93 s, and had 554 MB. `bin/image` copies twelve installed Debian packages and links a JRE, so it needs neither root nor a network. The archive has 448 MB, uncompressed, with the AOT cache.

The first pods all died at their start. In JDK 25, a class from an AOT cache that was made in another folder has a code source with no location, and `Sqlite.ownLibrary` used that. Any installation that was moved after `flotilla warm` would have met it. It now asks for the class's resource.

## Measured

One kubelet, with twelve writers that each send ten writes a second to any ready pod, and never repeat one. Everything ran on three cores that other work also used. No write failed or was lost.

| Step | Took | Longest write |
|---|---|---|
| Install, and the first databases | 42 s | 119 ms |
| Upgrade of all four pods | 77 s | 939 ms |
| Delete a pod | 17 s | 664 ms |
| Add a host | 27 s | 496 ms |
| A refused drain, and then a drain | 51 s | 267 ms |

A second such run had longest writes of 200, 1,028, 871, 653 and 391 ms. In the full suite, on five cores, they were 141, 368, 394, 381 and 425 ms, and the stage took 275 s with the build of its image.

These were tried once by hand, with no writers:

- From the embedded store to PostgreSQL with two control nodes, in one upgrade.
- An update whose pods cannot start. It stopped at the first, and `helm rollback` mended that.
- A data volume set back, beside its mark's volume. The node logged that its store was old, and was refilled.
- An install with the edges' certificate from a private authority of its own.
- Both claims of a host deleted; a fourth site added, and then another removed; an uninstall and an install, after which all rows were there.

I had assumed that a job goes on after Helm's timeout. Helm deletes its role then, and the job retried for ever. It now ends, which also keeps two jobs from acting at once.

A frozen host that woke beside its successor was named by all three peers in each of five statuses, and the checker passed. Two processes of one name are told apart by a number in the handshake. Their addresses would not do: a peer behind NAT has several.

## The drill

`bin/test drill` tries what the stage leaves out, and takes 280 s on three busy cores. The whole suite does not run it.

| Step | Seen |
|---|---|
| Another image and a rollback, under checked writes, with a backup in MinIO | No write failed or was lost. The longest took 1,143 and 1,005 ms, and in a second run 209 and 312. Both images were builds of 0.6.0, since 0.5.0 has none. |
| `backup restore` and `backup verify` | They need `fleet.json`, which the admin pod lacked. It now has that, and the nodes' service account. |
| A lost fleet | It had no way into the chart: `fleet restore` wants a topology that only the chart's template knows. The jobs now do both steps, given `restoreFrom`. Every confirmed write came back. |
| Zones, and sites on separate machines | The real scheduler placed four hosts rightly on three machines that have no kubelet. |

A restore needs PostgreSQL. The embedded store would have to reach the control node in its Secret, which holds 1 MiB.

## Not tested

The test's cluster has one machine, no cgroups, no kube-proxy and no CSI driver. The machine's cgroups are not ours to change, so enforced limits have never run; only the launcher's reading of a limit has.
Nor have a load-balanced Service, the enforcement of `ReadWriteOncePod`, a finalize under the chart, a push to a registry or `docker load`.
A pod still reads as short of CPU when its machine's other pods are busy, since `CpuShare` reads the whole machine. That only moves leaders, and only while queries wait.
