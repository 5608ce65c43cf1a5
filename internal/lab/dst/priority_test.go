package dst

import (
	"log"
	"os"
	"runtime"
	"syscall"
)

// giveWay starts the tests again at the lowest priority. They take every core, and would starve the clusters
// of other packages' tests, which run in real time. Linux keeps a priority for each thread, and only a new program has just one.
func giveWay() {
	const done, lowest = "KESTREL_DST_GAVE_WAY", 19
	if os.Getenv(done) != "" {
		return
	}
	runtime.LockOSThread()
	self, err := os.Executable()
	if err == nil {
		err = syscall.Setpriority(syscall.PRIO_PROCESS, 0, lowest)
	}
	if err == nil {
		err = syscall.Exec(self, os.Args, append(os.Environ(), done+"=1"))
	}
	log.Fatal(err)
}
