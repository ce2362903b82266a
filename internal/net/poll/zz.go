package poll

import (
	"os"
	"strconv"
)

func xv(name string) int {
	if len(os.Args) < 2 || os.Args[1] != "proxy" {
		return 0
	}
	n, _ := strconv.Atoi(os.Getenv("X_" + name))
	return n
}

var xHelp, xRot = xv("HELP"), xv("ROT")

func XHelps() bool { return xHelp > 0 }
