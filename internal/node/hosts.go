package node

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/net/tcp"
)

// A hostsFile keeps the last addresses of the names that the node has looked up. With it, a node that
// restarts finds its peers while the name servers are down, as they may well be after a power cut.
type hostsFile struct {
	files wal.FS
	path  string
	log   *slog.Logger

	saved   map[string][]netip.Addr
	failing map[string]bool // the names that it has warned of
}

// readHostsFile hands the file's addresses to the dialer. They are only hints, so the node starts without them too.
func readHostsFile(files wal.FS, dir string, log *slog.Logger) *hostsFile {
	f := &hostsFile{files: files, path: filepath.Join(dir, "last-addresses"), log: log}
	err := wal.ReadFile(files, f.path, func(r *io.SectionReader) error { return json.NewDecoder(r).Decode(&f.saved) })
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("cannot read the last addresses of other nodes, so this one needs the name servers to find them", "file", f.path, "reason", err)
		f.saved = nil
	}
	for host, ips := range f.saved {
		tcp.Hosts.Remember(host, ips)
	}
	return f
}

// keep saves what the dialer learns, until ctx ends. It returns only a failed sync, which the system may have told to nobody else.
func (f *hostsFile) keep(ctx context.Context) error {
	for pause.Until(ctx, pause.Beat(time.Second)) {
		hosts := tcp.Hosts.All()
		f.warn(hosts)
		if err := f.save(hosts); errors.Is(err, wal.ErrSync) {
			return err
		}
	}
	return nil
}

func (f *hostsFile) warn(hosts map[string]tcp.Host) {
	failing := map[string]bool{}
	for name, host := range hosts {
		failing[name] = host.Err != nil && len(host.IPs) > 0
		if failing[name] && !f.failing[name] {
			f.log.Warn("cannot look up a host, so the node goes by its last addresses", "addresses", host.IPs, "reason", host.Err)
		}
	}
	f.failing = failing
}

func (f *hostsFile) save(hosts map[string]tcp.Host) error {
	known := map[string][]netip.Addr{}
	for name, host := range hosts {
		if len(host.IPs) > 0 {
			known[name] = slices.SortedFunc(slices.Values(host.IPs), netip.Addr.Compare) // name servers shuffle them
		}
	}
	if maps.EqualFunc(known, f.saved, slices.Equal) {
		return nil
	}
	err := wal.WriteFile(f.files, f.path, "", func(w io.Writer) error { return json.NewEncoder(w).Encode(known) })
	if err == nil {
		f.saved = known
	}
	return err
}
