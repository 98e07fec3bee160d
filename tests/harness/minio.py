"""A MinIO server with one bucket, on loopback."""

import hashlib
import json
import os
import secrets
import subprocess
from pathlib import Path
from urllib.parse import urlencode
from xml.etree import ElementTree

from tests.harness.cluster import Settings
from tests.harness.polling import wait_until
from tests.harness.processes import run_command
from tests.harness.transport import HttpClient, Json

BUCKET = "kestrel"


class MinioServer:
    process: subprocess.Popen[bytes]

    def __init__(self, directory: Path, port: int) -> None:
        self._directory = directory
        self.address = f"127.0.0.1:{port}"
        self._credentials_path = directory / "credentials"
        (directory / "data" / BUCKET).mkdir(parents=True)
        self._credentials_path.touch(mode=0o600)
        self.set_secret_key(secrets.token_hex(16))

    def set_secret_key(self, secret_key: str) -> None:
        """The server takes it at its next start."""
        self.secret_key = secret_key
        self._credentials_path.write_text(f"tester:{secret_key}\n")

    def get_settings(self) -> Settings:
        url = f"http://{self.address}/{BUCKET}"
        return {"store.url": url, "store.credentials_file": self._credentials_path}

    def start_server(self) -> None:
        environment = os.environ | {
            "MINIO_ROOT_USER": "tester",
            "MINIO_ROOT_PASSWORD": self.secret_key,
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
            "MINIO_DOMAIN": "localhost",
        }
        command = ["minio", "server", f"--address={self.address}", "--certs-dir=certs", "data"]
        with (self._directory / "minio.log").open("ab") as log:
            self.process = subprocess.Popen(
                command, cwd=self._directory, env=environment, stdout=log, stderr=log
            )
        client = HttpClient(f"http://{self.address}", None)
        wait_until(
            lambda: client.send_request("GET", "/minio/health/cluster").status == 200, "MinIO"
        )

    def kill_server(self) -> None:
        self.process.kill()
        self.process.wait()

    def put_empty_objects(self, key_prefix: str, object_count: int) -> None:
        empty_digest = hashlib.sha256().hexdigest()
        run_command(
            *("curl", "--fail", "--silent", "--show-error", "--noproxy", "127.0.0.1"),
            *(
                "--request",
                "PUT",
                "--data",
                "",
                "--header",
                f"x-amz-content-sha256: {empty_digest}",
            ),
            *("--aws-sigv4", "aws:amz:us-east-1:s3", "--config", "-"),
            f"http://{self.address}/{BUCKET}/{key_prefix}[1-{object_count}]",
            input_text=f"user = tester:{self.secret_key}",
        )

    def enable_versioning(self) -> None:
        body = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
        run_command(
            *("curl", "--fail", "--silent", "--show-error", "--noproxy", "127.0.0.1"),
            *("--request", "PUT", "--data", body),
            *("--header", f"x-amz-content-sha256: {hashlib.sha256(body.encode()).hexdigest()}"),
            *("--aws-sigv4", "aws:amz:us-east-1:s3", "--config", "-"),
            f"http://{self.address}/{BUCKET}?versioning=",
            input_text=f"user = tester:{self.secret_key}",
        )

    def get_bucket_directory(self) -> Path:
        return self._directory / "data" / BUCKET

    def create_temporary_credentials(self, policy: Json | None = None) -> str:
        """Return ACCESS_KEY:SECRET_KEY:SESSION_TOKEN from the server's token service."""
        form = {"Action": "AssumeRole", "Version": "2011-06-15"}
        if policy:
            form["Policy"] = json.dumps(policy)
        reply = run_command(
            *("curl", "--fail", "--silent", "--show-error", "--noproxy", "127.0.0.1"),
            *("--data", urlencode(form)),
            *("--aws-sigv4", "aws:amz:us-east-1:sts", "--config", "-"),
            f"http://{self.address}/",
            input_text=f"user = tester:{self.secret_key}",
        )
        names = ("AccessKeyId", "SecretAccessKey", "SessionToken")
        return ":".join(
            ElementTree.fromstring(reply).findtext(f".//{{*}}{name}", "") for name in names
        )

    def send_request(self, credentials: str, method: str, key: str) -> int:
        """Send an empty request with temporary `credentials`, and return its HTTP status."""
        user, _, token = credentials.rpartition(":")
        status = run_command(
            *("curl", "--silent", "--show-error", "--noproxy", "127.0.0.1", "--request", method),
            *("--output", os.devnull, "--write-out", "%{http_code}", "--data", ""),
            *("--header", f"x-amz-content-sha256: {hashlib.sha256().hexdigest()}"),
            *("--aws-sigv4", "aws:amz:us-east-1:s3", "--config", "-"),
            f"http://{self.address}/{BUCKET}/{key}",
            input_text=f'user = {user}\nheader = "x-amz-security-token: {token}"',
        )
        return int(status)

    def list_keys(self) -> set[str]:
        """MinIO stores each object as a directory with a file xl.meta."""
        root = self.get_bucket_directory()
        return {
            os.path.relpath(path, root) for path, _, names in os.walk(root) if "xl.meta" in names
        }
