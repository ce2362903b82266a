package poll

import (
	"time"

	"golang.org/x/sys/unix"
)

// QuietFor returns how long ago the kernel got the latest input, whenever that was read. It is 0 if the kernel does not say.
func (s *Socket) QuietFor() time.Duration {
	info, err := unix.GetsockoptTCPInfo(s.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond
}
