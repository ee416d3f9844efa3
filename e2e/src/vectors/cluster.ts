import { Cluster } from "../support/cluster.js";

export const cluster = await Cluster.start("vectors");
