// The parts of the API that the page uses.
import { decode, encode } from "../../../../clients/typescript/src/json.ts";
import type { Problem } from "../../../../clients/typescript/src/types.ts";

export type * from "../../../../clients/typescript/src/types.ts";

const timeoutMs = 5000;
const changeTimeoutMs = 30_000;

/** A reply other than a success, or no reply if `status` is 0. */
export class ApiError extends Error {
  constructor(
    readonly status: number,
    message: string,
    /** The position to send instead, if the request's has passed. */
    readonly position?: string,
  ) {
    super(message);
  }

  /** Whether asking again may get an answer. */
  get mayPass(): boolean {
    return this.status === 0 || this.status === 429 || this.status >= 500;
  }
}

export const get = <T>(url: string, token: string) => send<T>("GET", url, token);

export async function send<T>(method: string, url: string, token: string, input?: object): Promise<T> {
  let response: Response;
  let body: T & Problem;
  try {
    response = await fetch(url, {
      method,
      headers: { authorization: `Bearer ${token}` },
      body: input && encode(input),
      signal: AbortSignal.timeout(input ? changeTimeoutMs : timeoutMs),
    });
    body = decode(await response.text());
  } catch {
    const doubt = input ? " The change may or may not have been made, so make it again." : "";
    throw new ApiError(0, `This executor's API is unreachable.${doubt} Any other executor serves the same page.`);
  }
  if (!response.ok) throw new ApiError(response.status, body.detail ?? `HTTP ${response.status}`, body.position);
  return body;
}
