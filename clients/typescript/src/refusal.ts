// Tells Kestrel's refusals from a gateway's, which may have passed the request on before it refused.
import { type Fault, mayHaveApplied } from "./errors.ts";
import { decode } from "./json.ts";
import type { Problem } from "./types.ts";

/** The codes of each status in builds of version 4, which send no `Kestrel-Problem` header. */
const unmarkedCodes: Record<number, string[]> = {
  400: ["invalid_json", "unknown_field", "repeated_field", "missing_field", "invalid_field"],
  401: ["unauthorized"],
  403: ["forbidden"],
  404: ["not_found"],
  405: ["method_not_allowed"],
  408: ["request_timeout"],
  409: [
    "conflict",
    "cancelled",
    "stale_revision",
    "too_late",
    "already_confirmed",
    "stale_settings",
    "version_required",
  ],
  410: ["cursor_gone"],
  413: ["too_large"],
  422: ["unknown_chain", "unknown_signer", "unknown_source", "policy", "expired", "needs_upgrade"],
  429: ["overloaded"],
  503: ["unavailable", "disk_full"],
  504: ["outcome_unknown", "recovering"],
};

/** Reads a reply that is not a success. Without the header, Kestrel's form vouches for a verdict. */
export async function refusal(response: Response): Promise<Fault & { retryAfterMs: number }> {
  const { status, headers } = response;
  const said = problemIn(await response.text());
  const marked = said?.code === headers.get("kestrel-problem");
  const formed =
    headers.get("content-type")?.startsWith("application/problem+json") &&
    said?.type === "about:blank" &&
    said.status === status &&
    unmarkedCodes[status]?.includes(said.code ?? "");
  const problem = marked || formed ? { ...said, status } : { status };
  const retryAfterMs = 1000 * Number(headers.get("retry-after")) || 0;
  return { problem, retryAfterMs, unsure: !(marked || formed) || mayHaveApplied(problem) };
}

function problemIn(text: string): Problem | undefined {
  try {
    const said = decode<Problem>(text);
    return said.code ? said : undefined;
  } catch {
    return undefined;
  }
}
