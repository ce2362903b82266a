package disk

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

// In a user namespace, root and all other users have one number. But a link that one of them has made first must not pass for root's.
func TestAUserNamespaceHidesNoOtherUser(t *testing.T) {
	const variable, node, other = "LINKED_WITNESS_DIR", 1000, 1001
	if path := os.Getenv(variable); path != "" {
		_, err := MakeWitnessDir(path)
		fmt.Println("refusal:", err)
		return
	}
	top, err := os.MkdirTemp("/tmp", "witness")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(top)
	link := top + ".link"
	defer os.Remove(link)
	if err := errors.Join(os.Chown(top, node, node), os.Symlink(top, link), os.Lchown(link, other, other)); err != nil {
		t.Skip("only root can give a file away: ", err)
	}
	ids := []syscall.SysProcIDMap{{ContainerID: 0, HostID: node, Size: 1}}
	child := exec.Command("/proc/self/exe", "-test.run", t.Name())
	child.Dir, child.Env = "/", []string{variable + "=" + link}
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER, UidMappings: ids, GidMappings: ids, Credential: &syscall.Credential{NoSetGroups: true}}
	out, err := child.CombinedOutput()
	if len(out) == 0 {
		t.Skip("no user namespace: ", err)
	}
	if !strings.Contains(string(out), "belongs to user") {
		t.Errorf("it said: %s", out)
	}
}
