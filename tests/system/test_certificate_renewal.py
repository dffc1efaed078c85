"""The documented replacement of certificates, when the authority is as old as they are."""

import shutil
import subprocess
from urllib.parse import urlsplit

from stream_results import SMALL_CLUSTER


def test_certify_renews_an_expiring_authority_and_keeps_its_certificates_valid(start_cluster):
    cluster = start_cluster(SMALL_CLUSTER.replace("[cluster]\n", "[cluster]\ntls = true\n"))
    cluster.down()
    tls_directory = cluster.directory / "tls"

    def run_openssl(arguments):
        subprocess.run(["openssl", *arguments.split()], cwd=tls_directory, check=True)

    run_openssl("x509 -in ca.pem -key ca.key -days 5 -out old-ca.pem")
    shutil.copy(tls_directory / "old-ca.pem", tls_directory / "ca.pem")
    shutil.copy(tls_directory / "node.pem", tls_directory / "old-node.pem")
    host = urlsplit(cluster.get_node("sink-0")["admin_url"]).hostname
    notice = cluster.run("cluster", "certify", "--replace", "node", host, "127.0.0.1").stderr
    cluster.up()
    assert cluster.request("sink-0", "/status")["certificate"]["remaining_s"] > 3000 * 86400
    assert "the authority is renewed" in notice
    run_openssl("verify -CAfile ca.pem old-node.pem")
    run_openssl("verify -CAfile old-ca.pem node.pem")
