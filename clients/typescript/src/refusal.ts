// Tells Kestrel's refusals from a gateway's, which may have passed the request on before it refused.
import { isDirect } from "./direct.ts";
import { type Fault, mayHaveApplied } from "./errors.ts";
import { decode } from "./json.ts";
import type { Problem } from "./types.ts";

/** Reads a reply that is not a success. Its problem has a code only if it is Kestrel's. */
export async function refusal(response: Response): Promise<Fault & { retryAfterMs: number }> {
  const { status, headers } = response;
  const direct = isDirect(response);
  const said = problemIn(await response.text());
  const problem = said?.code === headers.get("kestrel-problem") ? { ...said, status } : { status };
  const retryAfterMs = 1000 * Number(headers.get("retry-after")) || 0;
  return { problem, retryAfterMs, unsure: mayHaveApplied(problem, direct) };
}

function problemIn(text: string): Problem | undefined {
  try {
    const said = decode<Problem>(text);
    return said.code ? said : undefined;
  } catch {
    return undefined;
  }
}
