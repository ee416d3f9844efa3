import { once } from "node:events";
import { createServer, type Server } from "node:net";
import { eventually } from "./wait.js";

// Below the range from which the kernel picks the ports of outgoing connections.
const FIRST = 18_200;
const BLOCKS = 32;
// The largest cluster has nine sites, which take 31 ports.
const BLOCK_SIZE = 35;

export interface Ports {
  first: number;
  last: number;
  release(): void;
}

async function listen(port: number): Promise<Server> {
  const server = createServer().listen(port, "127.0.0.1").unref();
  await once(server, "listening");
  return server;
}

/** Reserves a block of free ports. Listening on one more keeps other tests out of the block. */
export function reservePorts(): Promise<Ports> {
  return eventually(async () => {
    const base = FIRST + BLOCK_SIZE * Math.floor(Math.random() * BLOCKS);
    const lock = await listen(base);
    try {
      for (let port = base + 1; port < base + BLOCK_SIZE; port++) {
        await once((await listen(port)).close(), "close");
      }
    } catch (error) {
      lock.close();
      throw error;
    }
    return { first: base + 1, last: base + BLOCK_SIZE - 1, release: () => lock.close() };
  });
}
