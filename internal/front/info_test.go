package front

import (
	"regexp"
	"testing"
)

// redis-cli --stat shows this field, and takes its absence for no memory at all.
func TestInfoSaysHowMuchMemoryIsUsed(t *testing.T) {
	u := newRig(t, Config{}).dial()
	u.send("INFO memory\r\n")
	if got := u.reply(); !regexp.MustCompile(`\nused_memory:[1-9]\d*\r`).MatchString(got) {
		t.Error(got)
	}
}
