//go:build !linux

package poll

import "time"

func allowedCores() []int                    { return nil }
func keepTo([]int) bool                      { return false }
func timeWithoutCore() (time.Duration, bool) { return 0, false }
func readInterrupts() interrupts             { return nil }
func timeOfOthers() time.Duration            { return 0 }

func setSlice(time.Duration) {}
func yieldCore()             {}
