//go:build !linux

package poll

import "time"

func allowedCores() []int                    { return nil }
func keepTo([]int) bool                      { return false }
func timeWithoutCore() (time.Duration, bool) { return 0, false }

func setSlice(time.Duration) {}
func yieldCore()             {}
