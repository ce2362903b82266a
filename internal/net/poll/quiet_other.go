//go:build !linux

package poll

import "time"

// QuietFor is 0 here, where the kernel is not asked.
func (s *Socket) QuietFor() time.Duration { return 0 }
