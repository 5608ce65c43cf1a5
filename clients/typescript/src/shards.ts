// Where a key's tag puts it, as docs/architecture.md says.

const buckets = 1024;

/** Returns the first of the tags {script-0}, {script-1}, … that belongs to a shard. */
export function tagIn(shard: number, shards: number): string {
  if (shard >= shards) throw new RangeError(`there is no shard ${shard} among ${shards}`);
  for (let number = 0; ; number++) {
    const tag = `script-${number}`;
    if ((crc32(tag) % buckets) % shards === shard) return `{${tag}}`;
  }
}

function crc32(ascii: string): number {
  let crc = ~0;
  for (const character of ascii) {
    crc ^= character.charCodeAt(0);
    for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0xedb88320 : 0);
  }
  return ~crc >>> 0;
}
