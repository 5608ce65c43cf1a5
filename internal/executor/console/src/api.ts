// The parts of the API that the page reads.
import { decode } from "../../../../clients/typescript/src/json.ts";
import type { Problem } from "../../../../clients/typescript/src/types.ts";

export type * from "../../../../clients/typescript/src/types.ts";

const timeoutMs = 5000;

/** A reply other than a success, or no reply if `status` is 0. */
export class ApiError extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }

  /** Whether asking again may get an answer. */
  get mayPass(): boolean {
    return this.status === 0 || this.status === 429 || this.status >= 500;
  }
}

export async function get<T>(url: string, token: string): Promise<T> {
  let response: Response;
  let body: T & Problem;
  try {
    response = await fetch(url, {
      headers: { authorization: `Bearer ${token}` },
      signal: AbortSignal.timeout(timeoutMs),
    });
    body = decode(await response.text());
  } catch {
    throw new ApiError(0, "This executor's API is unreachable. Any other executor serves the same page.");
  }
  if (!response.ok) throw new ApiError(response.status, body.detail ?? `HTTP ${response.status}`);
  return body;
}
