//go:build !linux

package wal

import (
	"errors"
	"os"
)

type osFile struct{ *os.File }

func newFile(f *os.File) *osFile { return &osFile{f} }

// SkipCache has nothing to do where a failed sync drops its pages, or keeps them dirty for the next.
func (f *osFile) SkipCache() {}

func (OS) NewQueue() (Queue, error) { return nil, errors.ErrUnsupported }
