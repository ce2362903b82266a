package front

import "testing"

// redis-cli --stat shows this field, and takes its absence for no memory at all.
func TestInfoSaysHowMuchMemoryIsUsed(t *testing.T) {
	newRig(t, Config{}).dial().play(`INFO memory -> "# Memory\r\nused_memory:…`)
	if usedMemory() == 0 {
		t.Error("the heap is said to be empty")
	}
}
