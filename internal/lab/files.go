package lab

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
)

// A tool replaces only what it can tell that Tappet wrote, and only once it has something to put there.

// RequireEmpty returns an error unless a directory is empty, or not there.
func RequireEmpty(dir string) error {
	used, err := os.ReadDir(dir)
	if len(used) > 0 {
		return fmt.Errorf("%s is not empty; name a new directory", dir)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// pageStart is how the checker's page and torture's begin.
var pageStart = regexp.MustCompile(`^<!doctype html>\n(<.*>\n)*<title>(tappet check|Tappet under faults): `)

// CheckPage returns an error unless a page can be written to path, and would replace nothing but an
// earlier page. It leaves path as it is.
func CheckPage(path string) error {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		probe, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
		if err != nil {
			return err
		}
		return errors.Join(probe.Close(), os.Remove(path))
	case err != nil:
		return err
	case !info.Mode().IsRegular() && !info.IsDir(): // such as /dev/null
		return nil
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	start, err := io.ReadAll(io.LimitReader(file, 1024))
	if len(start) > 0 && !pageStart.Match(start) {
		return fmt.Errorf("%s is not a page that Tappet wrote; remove it, or choose another place with --html", path)
	}
	return err
}

// WritePage writes a page, if CheckPage allows.
func WritePage(path string, write func(io.Writer) error) error {
	var page bytes.Buffer
	if err := errors.Join(write(&page), CheckPage(path)); err != nil {
		return err
	}
	return os.WriteFile(path, page.Bytes(), 0o666)
}
