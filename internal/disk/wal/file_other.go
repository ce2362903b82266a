//go:build !linux

package wal

import (
	"errors"
	"os"
)

type osFile struct{ *os.File }

func newFile(f *os.File) *osFile { return &osFile{f} }

func (OS) NewQueue() (Queue, error) { return nil, errors.ErrUnsupported }
