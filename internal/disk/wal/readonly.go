package wal

import (
	"os"
	"syscall"
)

// ReadOnly is the real file system, as if it were mounted read-only.
type ReadOnly struct{}

func (ReadOnly) Open(name string, _ bool) (File, error) {
	f, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	return newFile(f), nil
}

func (ReadOnly) List(dir string) ([]string, error) { return OS{}.List(dir) }

func (ReadOnly) MkdirAll(string) error    { return syscall.EROFS }
func (ReadOnly) Rename(_, _ string) error { return syscall.EROFS }
func (ReadOnly) Remove(string) error      { return syscall.EROFS }
func (ReadOnly) SyncDir(string) error     { return syscall.EROFS }
func (ReadOnly) NewQueue() (Queue, error) { return nil, syscall.EROFS }
