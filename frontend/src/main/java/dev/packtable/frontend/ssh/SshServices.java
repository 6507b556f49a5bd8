package dev.packtable.frontend.ssh;

import dev.packtable.frontend.access.LfsServer;
import dev.packtable.frontend.access.SshAuthorizer;
import dev.packtable.frontend.protocol.GitProtocol;

/** What the commands of SSH clients use. */
public record SshServices(GitProtocol protocol, LfsServer lfs, SshAuthorizer authorizer) {}
