package place

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// partBytes is what an upload of unknown length holds in memory. S3 takes 10,000 parts, so such an object may have 160 GiB.
const partBytes = 16 << 20

// S3 says how to reach an S3 service.
type S3 struct {
	Endpoint                           string // a URL
	Region                             string // If it is empty, the service is asked.
	AccessKey, SecretKey, SessionToken string
}

// S3FromEnvironment reads the usual AWS variables. Credentials come from nowhere else: no file is read, and no metadata service is asked.
func S3FromEnvironment() S3 {
	return S3{
		Endpoint:     cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"),
		Region:       cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		AccessKey:    os.Getenv("AWS_ACCESS_KEY_ID"),
		SecretKey:    os.Getenv("AWS_SECRET_ACCESS_KEY"),
		SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
	}
}

type bucket struct {
	client              *minio.Client
	where, name, prefix string
}

func splitBucket(where string) (name, prefix string, _ error) {
	name, prefix, _ = strings.Cut(strings.TrimPrefix(where, s3Scheme), "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return "", "", fmt.Errorf("%s is not of the form s3://bucket/prefix: %w", where, err)
	}
	if prefix = strings.TrimRight(prefix, "/"); prefix == "" {
		return name, "", nil
	}
	if !fs.ValidPath(prefix) || prefix == "." {
		return "", "", fmt.Errorf("the prefix of %s has an empty part, or one that is only dots; write it as s3://bucket/one/two", where)
	}
	return name, prefix + "/", nil
}

// OpenS3 returns the place s3://bucket/prefix of a service. The bucket must exist by the time it is used.
func OpenS3(where string, service S3) (Place, error) {
	name, prefix, err := splitBucket(where)
	if err != nil {
		return nil, err
	}
	if service.AccessKey == "" || service.SecretKey == "" {
		return nil, fmt.Errorf("%s needs credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment", where)
	}
	endpoint, err := url.Parse(service.Endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("the S3 endpoint %q is not of the form https://host:port; correct AWS_ENDPOINT_URL", service.Endpoint)
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(service.AccessKey, service.SecretKey, service.SessionToken),
		Secure: endpoint.Scheme == "https",
		Region: service.Region,
	})
	if err != nil {
		return nil, fmt.Errorf("the S3 endpoint %q: %w", service.Endpoint, err)
	}
	return &bucket{client: client, where: where, name: name, prefix: prefix}, nil
}

func (b *bucket) String() string { return b.where }

// explain names the object, and gives the error of a file system where there is one.
func (b *bucket) explain(verb, name string, err error) error {
	if err == nil {
		return nil
	}
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		err = fs.ErrNotExist
	case minio.PreconditionFailed:
		err = fs.ErrExist
	}
	return &fs.PathError{Op: verb, Path: s3Scheme + b.name + "/" + b.prefix + name, Err: err}
}

func (b *bucket) Put(ctx context.Context, name string, r io.Reader) error {
	size := int64(-1)
	if known, ok := r.(interface{ Len() int }); ok {
		size = int64(known.Len())
	}
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, r, size, minio.PutObjectOptions{PartSize: partBytes})
	return b.explain("put", name, err)
}

func (b *bucket) Create(ctx context.Context, name string, data []byte) error {
	options := minio.PutObjectOptions{DisableMultipart: true}
	options.SetMatchETagExcept("*")
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return b.explain("create", name, err)
}

func (b *bucket) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	return body, b.explain("get", name, err)
}

func (b *bucket) List(ctx context.Context, prefix string) (objects []Object, _ error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true}) {
		if object.Err != nil {
			return nil, b.explain("list", prefix, object.Err)
		}
		if !strings.HasSuffix(object.Key, "/") { // some services list folders
			objects = append(objects, Object{Name: strings.TrimPrefix(object.Key, b.prefix), Bytes: object.Size})
		}
	}
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) })
	return objects, b.explain("list", prefix, ctx.Err()) // the library ends a list silently when the context does
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	return ignoreAbsence(b.explain("delete", name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})))
}
