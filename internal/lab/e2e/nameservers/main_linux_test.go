// Package nameservers tests clusters that are set up by host name, while the name servers are slow, silent or wrong.
// It runs in network and mount namespaces of its own, in which it can be the system's name server.
package nameservers

import (
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// builtVariable has the path of the binary, which is built outside the namespaces, in case that needs the network.
const builtVariable = "NAMESERVERS_TEST_BINARY"

func TestMain(m *testing.M) {
	e2e.Binary = os.Getenv(builtVariable)
	if e2e.Binary == "" {
		e2e.Main(m)
		return
	}
	if err := raiseLoopback(); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

// isolated reports whether the test runs in its own namespaces. If not, it runs the test there.
func isolated(t *testing.T) bool {
	if os.Getenv(builtVariable) != "" {
		return true
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run", "^"+t.Name()+"$", "-test.timeout=5m")
	child.Env = append(os.Environ(), builtVariable+"="+e2e.Binary)
	child.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	out, err := child.CombinedOutput()
	if errors.As(err, new(*exec.ExitError)) {
		t.Errorf("%s", out)
	} else if err != nil {
		e2e.Missing(t, fmt.Errorf("this needs user namespaces: %w", err))
	}
	return false
}

func raiseLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}
