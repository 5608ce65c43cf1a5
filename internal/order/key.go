package order

import (
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"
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

// TagHash stands for a tag in memory, where only shares and hints rest on it. Zero is none.
type TagHash uint64

// HashTag returns a tag's hash.
func HashTag(tag string) TagHash { return TagHash(xxhash.Sum64String(tag)) }

// FirstKey returns the key that a client submitted: a successor's key is that, "/" and its number from 1.
// No client's key has a "/".
func FirstKey(key string) string {
	if IsCarrierKey(key) {
		return key
	}
	first, _, _ := strings.Cut(key, "/")
	return first
}

// IsSuccessor reports whether Kestrel derived a key.
func IsSuccessor(key string) bool { return FirstKey(key) != key }

// SuccessorKey returns the key of an order's successor.
func SuccessorKey(key string) string {
	first, suffix, _ := strings.Cut(key, "/")
	number, _ := strconv.Atoi(suffix) // A first key has none.
	return first + "/" + strconv.Itoa(number+1)
}

// Bucket hashes a key's tag, or else its first key. So a successor stays in its shard.
func Bucket(key string) uint16 {
	if tag := Tag(key); tag != "" {
		key = tag
	} else {
		key = FirstKey(key)
	}
	crc := ^uint32(0) // crc32.ChecksumIEEE would allocate a copy of the key.
	for i := range len(key) {
		crc = crc32.IEEETable[byte(crc)^key[i]] ^ crc>>8
	}
	return uint16(^crc % Buckets)
}

// ShardOf returns the shard, from 0, that owns a key.
func ShardOf(key string, shards int) int {
	if shards == 1 {
		return 0
	}
	return int(Bucket(key)) % shards
}

// FenceKey returns a key for the order that holds a no-op of a recovery's fence.
func FenceKey(noop common.Hash, try int) string { return fmt.Sprintf("fence-%x-%d", noop[:8], try) }

// IsFenceKey reports whether a key has that form.
func IsFenceKey(key string) bool {
	rest, prefixed := strings.CutPrefix(key, "fence-")
	hash, try, _ := strings.Cut(rest, "-")
	return prefixed && len(hash) == 16 && strings.Trim(hash, "0123456789abcdef") == "" && try != "" && strings.Trim(try, "0123456789") == ""
}
