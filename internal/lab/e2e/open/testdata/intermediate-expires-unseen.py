#!/usr/bin/python3
"""No alert and no warning comes before an intermediate certificate expires, and then no client can connect and no node can start.

The nodes use the operator's own authority, as docs/security.md allows: node.pem has a certificate of two years, and an intermediate, which here has 25 s left.
The metric behind both alerts, and the warning in the log, look only at the first certificate.
With CONTROL=1, it is the first certificate that has 25 s left.
"""
import datetime, glob, ipaddress
from lab import *
from user_kit import *
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization as form
from cryptography.hazmat.primitives.asymmetric import ec

now = datetime.datetime.utcnow()
soon, ends = now + datetime.timedelta(seconds=25), time.time() + 25
years = lambda n: now + datetime.timedelta(days=365 * n)
pem = lambda certificate: certificate.public_bytes(form.Encoding.PEM)


def issue(name, end, signer, *extensions):
    key, subject = ec.generate_private_key(ec.SECP256R1()), x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
    made = x509.CertificateBuilder(signer[0].subject if signer else subject, subject, key.public_key(), x509.random_serial_number(), years(-1), end)
    for extension in extensions or [x509.BasicConstraints(True, None)]:
        made = made.add_extension(extension, not extensions)
    return made.sign(signer[1] if signer else key, hashes.SHA256()), key


def certify(secrets):
    root = issue("root", years(10), None)
    middle = issue("intermediate", years(5) if CONTROL else soon, root)
    hosts = [x509.DNSName("node.tappet.invalid"), *[x509.IPAddress(ipaddress.ip_address(f"10.77.0.{i}")) for i in (1, 2, 3)]]
    leaf, key = issue("node", soon if CONTROL else years(2), middle, x509.SubjectAlternativeName(hosts),
                      x509.ExtendedKeyUsage([x509.OID_SERVER_AUTH, x509.OID_CLIENT_AUTH]))
    for path in glob.glob(f"{secrets}/**/ca.crt", recursive=True):
        open(path, "wb").write(pem(root[0]))
    open(f"{secrets}/node/node.pem", "wb").write(pem(leaf) + pem(middle[0]) + key.private_bytes(form.Encoding.PEM, form.PrivateFormat.PKCS8, form.NoEncryption()))


site = Site(zones="abc", certify=certify)
node = site.nodes[0]
left = min(float(x) for x in re.findall(r"^tappet_certificate_expiry_timestamp_seconds\S* (\S+)", node.http("/metrics")[1], re.M)) - time.time()
print(f"{ends - time.time():.0f} s before the end, the metric says that {left / 86400:.1f} days are left. The log warns: {'must be renewed' in node.log()}.")
time.sleep(max(0, ends + 2 - time.time()))
status, said = tappet("status", site.url)
print(f"Afterwards, tappet status exits {status}: {said[:200]}")
node.stop(15)
node.start()
print(f"A node that is restarted is alive: {node.alive()}. {node.log().splitlines()[-1][-250:]}")
finish(["every client is refused, and neither alert could have fired"] * (left > 3 * 86400 and status != 0), "the alerts had their notice")
