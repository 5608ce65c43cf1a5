// The tab's token, and the calls that are made with it.
import { get, type Status, send } from "./api.ts";

export const tokenItem = "kestrel-token";
export const pollMs = 1000;

const token = () => sessionStorage.getItem(tokenItem) ?? "";
export const read = <T>(path: string) => get<T>(`../v1/${path}`, token());
export const change = (method: "POST" | "PATCH", path: string, input: object) =>
  send<unknown>(method, `../v1/${path}`, token(), input);

/** The last status that the dashboard has read. */
export const latest: { status?: Status } = {};

export const messageOf = (error: unknown) => (error instanceof Error ? error.message : String(error));

/** Runs `step` now and a second after each run, until it returns false. A hidden tab asks nothing of the cluster. */
export async function poll(step: () => Promise<boolean>): Promise<void> {
  while (document.hidden || (await step())) await new Promise((resolve) => setTimeout(resolve, pollMs));
}
