package dispatch

import (
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

func xv(name string) int { n, _ := strconv.Atoi(os.Getenv("X_" + name)); return n }

var (
	xg      = time.Duration(max(xv("GAP"), 1))
	xBehind = time.Duration(xv("BEHIND")) * time.Microsecond
	xShared = xv("SHARED") > 0
	xNext   atomic.Int64
)
