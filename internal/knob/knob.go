package knob

import (
	"os"
	"strconv"
	"time"
)

func Us(name string, d int) time.Duration {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		d = n
	}
	return time.Duration(d) * time.Microsecond
}
func On(name string) bool { return os.Getenv(name) == "1" }
