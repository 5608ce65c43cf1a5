// Keys exclude each other only within a shard. So before a try, each sender leaves a mark in a shard that all share, and the first mark wins for good.
import type { Kestrel } from "./client.ts";
import { KestrelError } from "./errors.ts";
import type { Hex } from "./types.ts";

export class Claims {
  readonly #kestrel: Kestrel;
  readonly #prefix: string;

  /** `prefix` must hold a tag. */
  constructor(kestrel: Kestrel, prefix: string) {
    this.#kestrel = kestrel;
    this.#prefix = prefix;
  }

  /** `tag` stands for the sender's shard. */
  mark(handle: Hex, tag: string): string {
    return `${this.#prefix}${handle}-for-${tag.slice(1, -1)}`;
  }

  /**
   * Returns the first mark of each try, or of one. A listing has the order in which they were saved, and their times
   * may not. During a recovery no sender can win a try, so the marks that are known by then are enough.
   */
  async winners(only = ""): Promise<Map<string, string>> {
    const first = new Map<string, string>();
    try {
      for await (const { key } of this.#kestrel.list(this.#prefix + only, { state: "failed" }))
        first.set(key.slice(this.#prefix.length, key.indexOf("-", this.#prefix.length)), key);
    } catch (error) {
      if (only || !(error instanceof KestrelError && error.problem?.code === "recovering")) throw error;
    }
    return first;
  }
}
