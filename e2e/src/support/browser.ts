import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { chromium, type Browser, type Locator, type Page } from "playwright-core";
import type { Cluster } from "./cluster.js";

const FLAGS = ["--disable-gpu", "--disable-quic", "--disable-sync"];

function findChromium(): string {
  const path = (process.env.PATH ?? "")
    .split(delimiter)
    .flatMap((folder) => ["chromium", "chromium-browser"].map((name) => join(folder, name)))
    .find(existsSync);
  assert.ok(path, "the console's tests need chromium on the PATH");
  return path;
}

export function launchBrowser(): Promise<Browser> {
  return chromium.launch({ executablePath: findChromium(), args: FLAGS });
}

/**
 * Runs `use` on the console's first page, in headless Chromium. It fails if a script throws, if the
 * page's policy blocks anything, or if anything is asked of another host. `use` may move the page to
 * another edge, by passing a link to `follow`.
 */
export async function inConsole(
  cluster: Cluster,
  use: (page: Page, follow: (link: Locator) => Promise<void>) => Promise<void>,
) {
  const browser = await launchBrowser();
  try {
    const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
    const faults: string[] = [];
    page.setDefaultTimeout(60_000);
    page.on("pageerror", (error) => faults.push(error.message));
    page.on("console", (message) => {
      if (/Content Security Policy|Trusted/.test(message.text())) {
        faults.push(message.text());
      }
    });
    let edge = cluster.edge(0);
    let nextEdge = edge;
    page.on("request", (request) => {
      if (request.isNavigationRequest() && request.url().startsWith(`${nextEdge}/`)) {
        edge = nextEdge;
      }
      if (!request.url().startsWith(`${edge}/`)) {
        faults.push(`a request for ${request.url()}`);
      }
    });
    await page.goto(`${cluster.edge(0)}/console`);
    await use(page, async (link) => {
      const target = (await link.getAttribute("href")) ?? "";
      nextEdge = cluster.edges.find((it) => target.startsWith(`${it}/`)) ?? edge;
      await link.click();
    });
    assert.deepEqual(faults, []);
  } finally {
    await browser.close();
  }
}

export async function signIn(page: Page, token: string): Promise<void> {
  await page.getByLabel("Admin token").fill(token);
  await page.keyboard.press("Enter");
}

/** The text of one column of the page's last table. */
export function column(page: Page, number: number): Promise<string[]> {
  return page.locator("table").last().locator(`td:nth-child(${number})`).allTextContents();
}
