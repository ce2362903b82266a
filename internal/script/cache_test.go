package script

import (
	"fmt"
	"log/slog"
	"runtime"
	"strings"
	"testing"
)

func TestTheCacheKeepsToItsSizeWhateverTheScriptsCompileTo(t *testing.T) {
	liveBytes := func() int {
		runtime.GC()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	names := strings.Join(strings.Split("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ", ""), ",")
	nested := rep("function _()", 90) + "_={" + names + "}" + rep("end ", 90)
	var c Cache
	before := liveBytes()
	for i := range 10 {
		s, err := c.Load(fmt.Append(nil, "local ", names, "=", i, " ", rep(nested, 80)), slog.Default())
		if err != nil || s.Compile() != nil {
			t.Fatal(err, s.Compile())
		}
		c.Reweigh(s)
	}
	if held := liveBytes() - before; held > CacheBytesMax {
		t.Errorf("it holds %d MiB", held>>20)
	}
	runtime.KeepAlive(&c)
}
