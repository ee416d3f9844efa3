import { Cluster } from "../support/cluster.js";

/** The suites of this folder share one cluster. Only the last breaks anything. */
export const cluster = await Cluster.start("watch");
