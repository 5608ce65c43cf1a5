package backup

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
)

// age does not say who wrote a file, so each object is signed with the backup's certificate. The signature is in a zstd
// frame of the kind that decoders skip, so builds of version 4 still read it.
//
// Those builds sign nothing, and a forger could do likewise. Only the key file is out of a forger's reach, so it is what asks for signatures.

const (
	skippableFrame = 0x184D2A5B
	maxSignature   = 16 << 10
)

type signature struct{ Certificate, Signature []byte }

func statement(digest []byte) []byte { return fmt.Appendf(nil, "kestrel backup object %x", digest) }

// sign writes the frame, which ends in its own length.
func sign(to io.Writer, author *tls.Certificate, digest []byte) error {
	body, _ := json.Marshal(signature{author.Certificate[0], pki.Sign(author, statement(digest))}) // Bytes always encode.
	order, size := binary.LittleEndian, uint32(len(body))
	frame := order.AppendUint32(order.AppendUint32(nil, skippableFrame), size+4)
	_, err := to.Write(order.AppendUint32(append(frame, body...), size))
	return err
}

// tail keeps the last that is written to it.
type tail []byte

func (t *tail) Write(more []byte) (int, error) {
	*t = append(*t, more[max(0, len(more)-maxSignature):]...)
	*t = (*t)[max(0, len(*t)-maxSignature):]
	return len(more), nil
}

// Authors are the backups of one cluster.
type Authors struct {
	roots   *x509.CertPool
	cluster *config.Cluster
}

// verify passes anything if a is nil.
func (a *Authors) verify(end tail, digest []byte) error {
	if a == nil {
		return nil
	}
	const remedy = "if it is known to be genuine, add --unauthenticated"
	var s signature
	last := len(end) - 4 // An object that decompresses is longer.
	size := int64(binary.LittleEndian.Uint32(end[last:]))
	if size > int64(last) || json.Unmarshal(end[last-int(size):last], &s) != nil {
		return errors.New("it is not signed, so it is forged or was written by a build of version 4; " + remedy)
	}
	cert, err := pki.VerifySigned(a.roots, pki.Backup, s.Certificate, statement(digest), s.Signature)
	if err == nil {
		err = a.cluster.Revokes(cert)
	}
	if err != nil {
		return fmt.Errorf("it may be forged: %w; %s", err, remedy)
	}
	return nil
}

// authorityMark begins a comment in a key file, which ends in the certificate of a cluster's authority.
func authorityMark(cluster string) string {
	return fmt.Sprintf("# Signed under the authority of %q: ", cluster)
}

// namedAuthority returns the last that a key file names, encoded. An earlier one has been replaced, perhaps because its key had leaked.
func namedAuthority(text []byte, cluster string) (encoded string, found bool) {
	for line := range strings.Lines(string(text)) {
		if _, rest, marked := strings.Cut(line, authorityMark(cluster)); marked {
			encoded, found = strings.TrimSpace(rest), true
		}
	}
	return encoded, found
}

// LoadAuthors returns nil if a key file asks for no signatures. Otherwise the authority that it names counts, and the present one.
func LoadAuthors(keyFile string, cluster *config.Cluster, paths config.Paths) (*Authors, error) {
	text, err := textfile.ReadSecret(keyFile)
	encoded, found := namedAuthority(text, cluster.ID)
	if err != nil || !found {
		return nil, err
	}
	der, _ := base64.StdEncoding.DecodeString(encoded) // What is damaged then fails to parse.
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, fmt.Errorf("%s: the line that names the authority is damaged: %w", keyFile, err)
	}
	authors := &Authors{x509.NewCertPool(), cluster}
	authors.roots.AddCert(cert)
	if present, err := textfile.Read(paths.AuthorityCert()); err == nil { // It may have been lost with the stores.
		authors.roots.AppendCertsFromPEM(present)
	}
	return authors, nil
}

// askForSignatures names the cluster's authority in a key file, unless it does so already.
func askForSignatures(keyFile string, cluster *config.Cluster, paths config.Paths) error {
	authority, err := textfile.Read(paths.AuthorityCert())
	if err != nil {
		return err
	}
	block, _ := pem.Decode(authority)
	if block == nil {
		return fmt.Errorf("%s holds no certificate", paths.AuthorityCert())
	}
	present := base64.StdEncoding.EncodeToString(block.Bytes)
	text, err := textfile.ReadSecret(keyFile)
	if named, _ := namedAuthority(text, cluster.ID); err != nil || named == present {
		return err
	}
	file, err := os.OpenFile(keyFile, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "\n%s%s\n", authorityMark(cluster.ID), present)
	return errors.Join(err, file.Sync(), file.Close())
}
