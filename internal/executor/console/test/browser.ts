// Drives Chromium. Set CHROMIUM if the browser is not `chromium` on the PATH.
import assert from "node:assert/strict";
import { after, type TestContext } from "node:test";
import { chromium, type Page } from "playwright-core";
import { run } from "../../../../clients/typescript/test/devnet.ts";

const executablePath = process.env.CHROMIUM ?? (await run("which", ["chromium"])).stdout.trim();
const browser = await chromium.launch({ executablePath, args: ["--disable-quic"] });
after(() => browser.close());

/** Opens the page. The test fails on any exception, breach of the content policy or request to another origin. */
export async function openPage(t: TestContext, url: string): Promise<Page> {
  const page = await browser.newPage({ viewport: { width: 1280, height: 900 } });
  page.setDefaultTimeout(60_000);
  const complaints: string[] = [];
  page.on("pageerror", (error) => complaints.push(error.message));
  page.on("console", (line) => line.text().startsWith("Failed to load resource") || complaints.push(line.text()));
  page.on("request", (request) => request.url().startsWith(new URL(url).origin) || complaints.push(request.url()));
  t.after(async () => {
    await page.close();
    assert.deepEqual(complaints, []);
  });
  await page.goto(url);
  return page;
}

export const sees = (page: Page, selector: string, text: string | RegExp) =>
  page.locator(selector).filter({ hasText: text }).first().waitFor();

export async function lookUp(page: Page, query: string): Promise<void> {
  await page.keyboard.press("Escape");
  await page.getByLabel("Order key or transaction hash").fill(query);
  await page.keyboard.press("Enter");
}
