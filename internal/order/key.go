package order

import (
	"hash/crc32"
	"strings"
)

// Buckets is how many parts the key space has. A bucket belongs to one shard.
const Buckets = 1024

// Tag returns what stands between a key's first "{" and the next "}", or "" if it has no tag.
func Tag(key string) string {
	_, rest, _ := strings.Cut(key, "{")
	if tag, _, closed := strings.Cut(rest, "}"); closed {
		return tag
	}
	return ""
}

// Bucket hashes a key's tag, or else the whole key.
func Bucket(key string) uint16 {
	if tag := Tag(key); tag != "" {
		key = tag
	}
	return uint16(crc32.ChecksumIEEE([]byte(key)) % Buckets)
}

// ShardOf returns the shard, from 0, that owns a key.
func ShardOf(key string, shards int) int { return int(Bucket(key)) % shards }
