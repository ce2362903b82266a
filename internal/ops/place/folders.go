package place

import (
	"context"
	"os"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

func (d Directory) Folders(_ context.Context, folder string) (names []string, _ error) {
	entries, err := os.ReadDir(d.path(folder))
	for _, entry := range entries {
		if entry.IsDir() && !strings.HasPrefix(entry.Name(), ".") {
			names = append(names, folder+entry.Name()+"/")
		}
	}
	slices.Sort(names)
	return names, ignoreAbsence(err)
}

func (b *bucket) Folders(ctx context.Context, folder string) (names []string, _ error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + folder}) {
		if object.Err != nil {
			return nil, b.explain("list", folder, object.Err)
		}
		if name := strings.TrimPrefix(object.Key, b.prefix); strings.HasSuffix(name, "/") && name != folder {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, b.explain("list", folder, ctx.Err()) // the library ends a list silently when the context does
}
