package disk

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
)

// Hardware lists the addresses with which a machine's network cards were made, with spaces between them. No image brings those along.
// It is empty where there are none to see, as in most containers, and on macOS.
type Hardware string

// OwnHardware returns that of this machine.
func OwnHardware() Hardware { return hardwareIn(os.DirFS("/sys/class/net")) }

// hardwareIn reads Linux's /sys/class/net.
func hardwareIn(interfaces fs.FS) Hardware {
	read := func(card, name string) string {
		text, _ := fs.ReadFile(interfaces, path.Join(card, name))
		return strings.TrimSpace(string(text))
	}
	const permanent = "0"
	var addresses []string
	cards, _ := fs.ReadDir(interfaces, ".")
	for _, card := range cards {
		if _, err := fs.Stat(interfaces, path.Join(card.Name(), "device")); err == nil && read(card.Name(), "addr_assign_type") == permanent {
			addresses = append(addresses, strings.Fields(read(card.Name(), "address"))...)
		}
	}
	return Hardware(strings.Join(addresses, " "))
}

// Differs reports whether both machines show cards, and share none.
func (h Hardware) Differs(other Hardware) bool {
	ours, theirs := strings.Fields(string(h)), strings.Fields(string(other))
	return len(ours) > 0 && len(theirs) > 0 && !slices.ContainsFunc(ours, func(card string) bool { return slices.Contains(theirs, card) })
}
