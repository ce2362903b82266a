package main

import (
	"testing"

	"github.com/harrowgate/tappet/internal/typed"
)

func TestAPathWithACommentIsRefused(t *testing.T) {
	for path, want := range map[string]error{"/data # the volume": typed.ErrComment, "/data\t# the volume": typed.ErrComment, "/data\u00a0#": typed.ErrComment, "/data/#1": nil} {
		if err := checkPath(path); err != want {
			t.Errorf("%q gives %v", path, err)
		}
	}
}
