import { floodOneNode } from "./floods/one-node.js";

await floodOneNode("on");
