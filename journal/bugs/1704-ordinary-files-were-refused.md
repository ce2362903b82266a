# B1704: files were refused as editors and tools really save them

**Who found it.** A model that read users' reports about other stores, and tried their cases on this one.

**How it showed.** A good backup was called damaged if its `SHA256SUMS` had a byte order mark, or was made anew with `sha256sum -b`. `--source-ca` said that a file with such a mark held no certificate.

**Cause.** Each file had its own reader, and only that of the nodes' credentials allowed for editors.

**Fix.** Package `textfile` now reads every small text file that a user gives us. It takes UTF-8 and UTF-16 by their marks, through `golang.org/x/text`, and any line endings.

| File | What else changed |
|---|---|
| `SHA256SUMS` | It may have binary mode, the BSD or OpenSSL form, capitals, paths, comments, and lines for other files, such as itself. A line that is none of these is named. |
| Certificates and keys, of a node, a login, the proxy, or an import's other side | One reader serves all. A damaged certificate among several, a key with a passphrase and a binary file are each named as the cause. |
| Users, passwords, the file with a cluster's id, and the cursor of `tappet changes` | Nothing. |
| Histories | They are streamed, so the checker has its own call for UTF-16. It names gzip as the cause, where it used to quote the bytes. |

A backup's manifest and groups stay exact to the byte, since their checksums are what proves them.

We also ran 30 variants of a history through the checker, such as a comment line, numbers as text and a JSON array. None was misread: each gave the same verdict, or was refused with its line and cause.

**Tests.** `backup.TestChecksumsAreReadAsToolsAndEditorsSaveThem`, `security.TestFilesThatWindowsHasSavedAreReadAsMeant` and `textfile.TestAFileIsReadAsMeantOrRefusedWithTheCause`.

**Cost.** One more module, which the Go client also brings in.
