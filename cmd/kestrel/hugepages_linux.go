package main

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for huge pages under the first mib of the heap. The runtime fills the lowest
// free addresses first, so the heap grows into the range that is marked and freed here.
func preferHugePages(mib int) {
	_ = unix.Madvise(make([]byte, mib<<20), unix.MADV_HUGEPAGE) // It is only advice.
	runtime.GC()
}
