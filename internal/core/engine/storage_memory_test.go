package engine

import "testing"

func TestALongLogOnDiskKeepsNoMoreInMemory(t *testing.T) {
	h := host{&Engine{Config: Config{LogBytesMin: 2 << 30}}}
	if kept := h.LogBytesMin(); kept > 1<<20 {
		t.Errorf("each replica keeps %d MiB", kept>>20)
	}
}
