import { Cluster } from "../support/cluster.js";

/** The suites of this folder break nothing, so they share one cluster with the defaults. */
export const cluster = await Cluster.start("api");
