import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { connect, createServer, type AddressInfo, type Socket } from "node:net";
import { join } from "node:path";
import { after } from "node:test";
import type { Cluster } from "./cluster.js";
import type { Node } from "./node.js";
import { sleep } from "./wait.js";

interface FleetFile {
  nodes: { name: string; port: number }[];
}

/** A proxy between each two nodes of a cluster, which can narrow their link or cut it. */
export class Links {
  private readonly bytesPerSecond = new Map<string, number>();

  /** Restarts every node, with a fleet file in which its peers have the proxies' ports. */
  static async between(cluster: Cluster): Promise<Links> {
    const links = new Links();
    after(() => {
      links.mend();
    });
    const shared = join(cluster.dir, "fleet.json");
    await Promise.all(cluster.nodes.map((node) => node.kill()));
    const starts = cluster.nodes.map(async (node) => {
      const fleet = JSON.parse(await readFile(shared, "utf8")) as FleetFile;
      for (const peer of fleet.nodes.filter(({ name }) => name !== node.name)) {
        peer.port = await links.proxy(pair(node, peer), peer.port);
      }
      const own = join(cluster.dir, `fleet-of-${node.name}.json`);
      await writeFile(own, JSON.stringify(fleet), { mode: 0o600 });
      await node.start(node.entry.command.map((word) => (word === shared ? own : word)));
    });
    await Promise.all(starts);
    await cluster.settled();
    return links;
  }

  /** As loss does, it narrows each connection by itself. A rate of 0 cuts the link. */
  narrow(one: Node, other: Node, bytesPerSecond: number): void {
    this.bytesPerSecond.set(pair(one, other), bytesPerSecond);
  }

  mend(): void {
    this.bytesPerSecond.clear();
  }

  private async proxy(link: string, port: number): Promise<number> {
    const server = createServer({ noDelay: true }, (near) => {
      const far = connect({ host: "127.0.0.1", port, noDelay: true });
      void this.carry(link, near, far);
      void this.carry(link, far, near);
    });
    await once(server.listen(0, "127.0.0.1").unref(), "listening");
    return (server.address() as AddressInfo).port;
  }

  private async carry(link: string, from: Socket, to: Socket): Promise<void> {
    const rate = () => this.bytesPerSecond.get(link) ?? Infinity;
    try {
      for await (const bytes of from as AsyncIterable<Buffer>) {
        while (rate() === 0) await sleep(50);
        const millis = (1000 * bytes.length) / rate();
        if (millis >= 1) await sleep(millis);
        to.write(bytes);
      }
    } catch {
      // A reset ends the other side too.
    }
    to.destroy();
  }
}

function pair(...nodes: { name: string }[]): string {
  return nodes
    .map(({ name }) => name)
    .sort()
    .join();
}
