package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An aio is a Queue made of Linux's asynchronous I/O. Containers allow that, where many forbid io_uring.
type aio struct {
	context uintptr
	bell    int // an eventfd, which the kernel rings once the result can be fetched
	request iocb
	bytes   atomic.Int64  // of the request
	refusal atomic.Uint32 // an errno, if the request never reached the kernel's queue

	send       func(context uintptr, request *iocb) unix.Errno
	heedsFlags atomic.Bool // the system has shown that it reads them
}

// An iocb and an ioEvent are those of linux/aio_abi.h.
type iocb struct {
	_                      uint64
	keyAndFlags            uint64 // their order depends on the machine's, so that the flags are always the upper half
	opcode, _              uint16
	fd                     uint32
	address, bytes, offset uint64
	_                      uint64
	flags, bell            uint32
}

type ioEvent struct {
	_, _      uint64
	result, _ int64
}

const (
	iocbWrite     = 1
	iocbRingsBell = 1
	noSuchFlag    = 1 << 31
)

func (OS) NewQueue() (_ Queue, err error) {
	q := &aio{send: ioSubmit}
	if q.bell, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		unix.Close(q.bell)
		return nil, os.NewSyscallError("io_setup", errno)
	}
	return q, nil
}

func (q *aio) Submit(f File, blocks []byte, offset int64) {
	if errno := q.submit(f, blocks, offset); errno != 0 {
		q.refusal.Store(uint32(errno))
		_, _ = unix.Write(q.bell, binary.NativeEndian.AppendUint64(nil, 1)) // it fails only at a count of 2^64
	}
}

func (q *aio) submit(f File, blocks []byte, offset int64) unix.Errno {
	file, ok := f.(*osFile)
	if !ok || file.neverDirect {
		return unix.EOPNOTSUPP
	}
	if !file.direct { // WriteAt sees to that
		return unix.EAGAIN
	}
	q.bytes.Store(int64(len(blocks)))
	q.request = iocb{
		keyAndFlags: (unix.RWF_DSYNC | unix.RWF_NOWAIT) << 32, opcode: iocbWrite, fd: uint32(file.Fd()),
		address: uint64(address(blocks)), bytes: uint64(len(blocks)), offset: uint64(offset), flags: iocbRingsBell, bell: uint32(q.bell),
	}
	// Only RWF_DSYNC makes the write durable, and some systems ignore all flags, as gVisor does.
	// So none is believed until it has refused this very request for a flag that does not exist.
	if !q.heedsFlags.Load() {
		probe := q.request
		probe.keyAndFlags |= noSuchFlag << 32
		if errno := q.send(q.context, &probe); errno != unix.EOPNOTSUPP {
			return errno
		}
		q.heedsFlags.Store(true)
	}
	return q.send(q.context, &q.request)
}

func ioSubmit(context uintptr, request *iocb) unix.Errno {
	requests := [1]*iocb{request}
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, context, 1, uintptr(unsafe.Pointer(&requests)))
	return errno
}

// Reap's calls never block, so the scheduler need not hear of them.
func (q *aio) Reap() (done bool, err error) {
	var rings uint64
	if _, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(q.bell), uintptr(unsafe.Pointer(&rings)), unsafe.Sizeof(rings)); errno != 0 {
		return false, nil
	}
	if errno := q.refusal.Swap(0); errno != 0 {
		return true, failure(unix.Errno(errno))
	}
	var event ioEvent
	var now unix.Timespec
	switch n, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 1, 1, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&now)), 0); {
	case n != 1:
		return true, fmt.Errorf("%w: %w", ErrSync, os.NewSyscallError("io_getevents", errno))
	case event.result < 0:
		return true, failure(unix.Errno(-event.result))
	case event.result != q.bytes.Load():
		return true, io.ErrShortWrite
	case !q.heedsFlags.Load():
		return true, fmt.Errorf("%w: the system ignores the flag that makes an asynchronous write durable", errors.ErrUnsupported)
	}
	return true, nil
}

// failure takes any error that it does not know for a failed sync.
func failure(errno unix.Errno) error {
	err := os.NewSyscallError("a direct, asynchronous write", errno)
	switch errno {
	case unix.EAGAIN, unix.EINTR, unix.ENOMEM, unix.ENOSPC, unix.EDQUOT:
		return err
	case unix.EOPNOTSUPP, unix.ENOSYS, unix.EINVAL, unix.EPERM, unix.EACCES:
		return fmt.Errorf("%w: %w", errors.ErrUnsupported, err)
	}
	return fmt.Errorf("%w: %w", ErrSync, err)
}

func (q *aio) Descriptor() int { return q.bell }

func (q *aio) Close() {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0)
	unix.Close(q.bell)
}
