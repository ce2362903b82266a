package cluster

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

// The record says who the node is, and holds the last map that it knew:
//
//	CRC-32 of the rest (4 bytes), format (1), NodeID (2), the encoded map
//
// All of it can be had again from the other nodes.
const (
	recordFile        = "member"
	recordFormat      = 1
	recordHeaderBytes = 7
)

// ReadRecord returns whose directory it is, and the last map that the node knew. With no record, it returns no map and no error.
func ReadRecord(disk wal.FS, dir string) (placement.NodeID, *placement.Map, error) {
	return readPlace(disk, filepath.Join(dir, recordFile))
}

func readPlace(disk wal.FS, path string) (placement.NodeID, *placement.Map, error) {
	var b []byte
	err := wal.ReadFile(disk, path, func(r *io.SectionReader) (err error) {
		b, err = io.ReadAll(r)
		return err
	})
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return 0, nil, nil
	case err != nil:
		return 0, nil, err
	}
	return decodePlace(path, b)
}

func decodePlace(path string, b []byte) (placement.NodeID, *placement.Map, error) {
	switch {
	case len(b) < recordHeaderBytes || binary.BigEndian.Uint32(b) != crc32.ChecksumIEEE(b[4:]):
		return 0, nil, fmt.Errorf("%s is %w: wrong checksum", path, wire.ErrDamaged)
	case b[4] != recordFormat:
		return 0, nil, fmt.Errorf("%s has format %d, and this Tappet reads %d; run the version that wrote it", path, b[4], recordFormat)
	}
	self := placement.NodeID(binary.BigEndian.Uint16(b[5:]))
	m, err := placement.Decode(b[recordHeaderBytes:])
	if errors.Is(err, placement.ErrLevel) {
		return 0, nil, fmt.Errorf("%s: %w", path, err)
	}
	if err != nil || m.Node(self) == nil {
		return 0, nil, fmt.Errorf("%s is %w: no map with node %d", path, wire.ErrDamaged, self)
	}
	return self, m, nil
}

// RecordFile lets the record be scrubbed.
func (m *Member) RecordFile() disk.File {
	path := filepath.Join(m.config.Dir, recordFile)
	check := func(r io.Reader) error {
		b, err := io.ReadAll(r)
		if err == nil {
			_, _, err = decodePlace(path, b)
		}
		return err
	}
	return disk.File{
		Path:    path,
		Reread:  func(pace wal.Pace) error { return wal.Reread(m.config.FS, path, pace, check) },
		Rewrite: func() error { offer(m.newMap, struct{}{}); return nil },
	}
}

// writeFirstRecord is for a process that started without one. A record that has turned up since may be the only copy of its cluster's map.
func writeFirstRecord(disk wal.FS, dir string, self placement.NodeID, m *placement.Map) error {
	switch owner, saved, err := ReadRecord(disk, dir); {
	case err != nil && !errors.Is(err, wire.ErrDamaged):
		return err
	case saved != nil && (saved.Cluster != m.Cluster || owner != self):
		return fmt.Errorf("the files of a node of cluster %s have been put into %s since this one started; restart it", saved.Cluster, dir)
	}
	return writeRecord(disk, dir, self, m)
}

// writeRecord replaces the record, so that a crash leaves the old one or the new.
func writeRecord(disk wal.FS, dir string, self placement.NodeID, m *placement.Map) error {
	return writePlace(disk, filepath.Join(dir, recordFile), self, m)
}

func writePlace(disk wal.FS, path string, self placement.NodeID, m *placement.Map) error {
	b := binary.BigEndian.AppendUint16([]byte{0, 0, 0, 0, recordFormat}, uint16(self))
	b = append(b, m.Encode()...)
	binary.BigEndian.PutUint32(b, crc32.ChecksumIEEE(b[4:]))

	return wal.WriteFile(disk, path, "", func(w io.Writer) error {
		_, err := w.Write(b)
		return err
	})
}

// checkNotStopped keeps an upgrade from reviving a second cluster. A release before 1.0 stopped one by a
// file that begins with its id, and such a cluster would serve the unnamed clients of the first.
func checkNotStopped(disk wal.FS, dir, cluster string) error {
	path := filepath.Join(dir, "stopped")
	err := wal.ReadFile(disk, path, func(r *io.SectionReader) error {
		note, err := io.ReadAll(r)
		if bytes.HasPrefix(note, []byte(cluster+"\n")) {
			return Removed{fmt.Errorf("an earlier release stopped this node as part of a second cluster; to use this machine again, delete %s, "+
				"or only %s if that cluster is meant to serve", dir, path)}
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
