package wire

import (
	"bytes"
	"errors"
	"io"
	"testing"
)

func checked(t testing.TB, size int) (plain, stream []byte) {
	plain = bytes.Repeat([]byte("seat "), size)[:size]
	var b bytes.Buffer
	if err := WriteChecked(&b, "a", bytes.NewReader(plain)); err != nil {
		t.Fatal(err)
	}
	return plain, b.Bytes()
}

func read(stream []byte, label string) ([]byte, error) {
	return io.ReadAll(ReadChecked(bytes.NewReader(stream), label))
}

func TestCheckedStreamsComeBackWhole(t *testing.T) {
	for _, size := range []int{0, 1, chunkBytesMax, 2*chunkBytesMax + 1} {
		plain, stream := checked(t, size)
		if got, err := read(stream, "a"); err != nil || !bytes.Equal(got, plain) {
			t.Errorf("%d bytes: got %d, %v", size, len(got), err)
		}
		if _, err := read(stream, "b"); !errors.Is(err, ErrDamaged) {
			t.Errorf("%d bytes under another label: %v", size, err)
		}
	}
}

func TestEveryCutAndFlipIsNoticed(t *testing.T) {
	_, stream := checked(t, 50)
	for i := range stream {
		flipped := bytes.Clone(stream)
		flipped[i] ^= 4
		for _, bad := range [][]byte{stream[:i], flipped} {
			if _, err := read(bad, "a"); !errors.Is(err, ErrDamaged) {
				t.Errorf("byte %d: %v", i, err)
			}
		}
	}
}
