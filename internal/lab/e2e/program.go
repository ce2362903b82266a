package e2e

import (
	"bytes"
	"errors"
	"os/exec"
	"testing"
)

// StartProgram runs a program that ends when its input does. Stop closes that, and returns what the program printed.
func StartProgram(t *testing.T, argv ...string) (stop func() string) {
	var out bytes.Buffer
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr = &out, t.Output()
	input, err := cmd.StdinPipe()
	NoError(t, errors.Join(err, cmd.Start()))
	return func() string {
		NoError(t, errors.Join(input.Close(), cmd.Wait()))
		return out.String()
	}
}
