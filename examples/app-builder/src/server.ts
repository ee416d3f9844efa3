import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { Builder, NoSuchApp } from "./builder.js";

function setting(name: string): string {
  const value = process.env[name];
  if (!value) {
    console.error(`error: set ${name}; see README.md`);
    process.exit(2);
  }
  return value;
}

const builder = new Builder(
  setting("FLOTILLA_URL"),
  setting("FLOTILLA_ORG"),
  setting("FLOTILLA_TOKEN"),
);

/** Gives nothing for a request that matches no route. */
async function answer(request: IncomingMessage): Promise<object | undefined> {
  const [, app, action = ""] = /^\/apps\/([\w-]+)(\/\w+)?$/.exec(request.url ?? "") ?? [];
  if (app === undefined) {
    return undefined;
  }
  const body = await text(request);
  switch (`${request.method ?? ""} ${action}`) {
    case "POST ":
      return builder.create(app);
    case "POST /previews":
      return builder.preview(app);
    case "POST /migrations":
      return builder.migrate(app, JSON.parse(body) as string[]);
    case "POST /restores":
      // An absent time would mean now, and so restore nothing.
      return builder.restore(app, new Date(body.trim()).toISOString());
    case "GET /usage":
      return builder.usage(app);
    default:
      return undefined;
  }
}

await builder.start();

const server = createServer((request, response) => {
  const send = (status: number, body: object) => {
    response.writeHead(status, { "content-type": "application/json" }).end(JSON.stringify(body));
  };
  answer(request).then(
    (body) => {
      send(body ? 200 : 404, body ?? { error: "no such route" });
    },
    (error: unknown) => {
      send(error instanceof NoSuchApp ? 404 : 400, { error: String(error) });
    },
  );
});

server.listen(Number(process.env.PORT ?? 3000), "127.0.0.1", () => {
  console.log(`Listening on http://127.0.0.1:${(server.address() as AddressInfo).port}`);
});
