// Reads the server-sent event stream, and resumes it on another executor whenever it breaks.
import { isFinal, KestrelError } from "./errors.ts";
import type { Ending, Executors } from "./executors.ts";
import { decode } from "./json.ts";
import { refusal } from "./refusal.ts";
import { Deadline, pause } from "./time.ts";
import type { OrderEvent } from "./types.ts";

/** An executor sends a keep-alive every second. */
const maxSilenceMs = 3000;

export async function* follow(
  executors: Executors,
  cursor: string,
  prefix?: string,
  signal?: AbortSignal,
): AsyncGenerator<OrderEvent> {
  let failures = 0;
  // Whether a stream has shown the URLs to be right.
  let opened = false;
  while (!signal?.aborted) {
    const executor = executors.pick();
    const silence = new Deadline(maxSilenceMs, signal);
    const path = `/v1/events?${new URLSearchParams({ cursor, ...(prefix && { prefix }) })}`;
    let ending: Ending<never> = {};
    try {
      const response = await executors.open(executor, { method: "GET", path }, silence.signal);
      if (!response.ok) ending = await refusal(response);
      else if (response.body) {
        opened = true;
        for await (const { id, data } of messages(response.body, silence)) {
          const event = data && decode<OrderEvent>(data);
          // The cursor moves only with a whole message, so one that is cut short comes again.
          cursor = id ?? cursor;
          failures = 0;
          if (event) yield event;
        }
      }
    } catch {
      // However the stream broke, another executor carries on from the cursor.
    } finally {
      silence.end();
    }
    // Kestrel never answers 404 here. A gateway does while it has no route to an executor.
    const unrouted = opened && ending.problem?.status === 404;
    if (isFinal(ending.problem) && !unrouted) throw new KestrelError(ending);
    executors.avoid(executor);
    await pause(executors.backoffMs(++failures, ending.retryAfterMs), signal);
  }
}

async function* messages(body: NonNullable<Response["body"]>, silence: Deadline) {
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let partial = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    // A slow consumer is not a silent executor.
    silence.reset(Infinity);
    const blocks = (partial + chunk.value).split("\n\n");
    partial = blocks.pop() ?? "";
    for (const block of blocks) yield { id: /^id: (.*)/m.exec(block)?.[1], data: /^data: ([^\n]*)/m.exec(block)?.[1] };
    silence.reset(maxSilenceMs);
  }
}
