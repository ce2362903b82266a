package publishing

import (
	"errors"
	"os"
	"time"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func (s session) expectClosed() {
	s.t.Helper()
	e2e.NoError(s.t, s.SetReadDeadline(time.Now().Add(patience)))
	if v, err := s.Replies.Read(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		s.t.Fatalf("it has missed a message, and is still connected: %.100s, %v", show(v), err)
	}
}
