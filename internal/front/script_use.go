package front

import (
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/script"
)

// scriptsInUse counts the scripts of the calls that are in the store, which stay alive even if the cache drops them.
// Each counts once, however many calls share it.
type scriptsInUse struct {
	calls map[command.Script]int
	bytes int
}

// isFull reports whether the compiling of new scripts must stop for now.
func (u *scriptsInUse) isFull() bool { return u.bytes > script.CacheBytesMax }

// hold is for a call whose scripts have been compiled.
func (u *scriptsInUse) hold(k *call) {
	if u.calls == nil {
		u.calls = map[command.Script]int{}
	}
	for _, s := range k.Scripts() {
		k.usesScripts = true
		if u.calls[s]++; u.calls[s] == 1 {
			u.bytes += script.HeldBytes(s)
		}
	}
}

// drop takes the scripts from a call that has been answered, since its reply may wait long.
func (u *scriptsInUse) drop(k *call) {
	defer k.DropScripts()
	if !k.usesScripts {
		return
	}
	for _, s := range k.Scripts() {
		if u.calls[s]--; u.calls[s] == 0 {
			delete(u.calls, s)
			u.bytes -= script.HeldBytes(s)
		}
	}
}
