package dev.packtable.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cli.support.CommandException;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class EndpointOptionsTest {
    private static final String TOKEN = "0123456789abcdef";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void readsTokenWithByteOrderMarkAndCrlf(Charset charset) throws IOException {
        Path file = Files.writeString(directory.resolve("token"), "\uFEFF" + TOKEN + "\r\n", charset);

        assertThat(resolveEndpoint(file).token()).isEqualTo(TOKEN);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "# admin\n" + TOKEN, TOKEN + "\u200B", TOKEN + "\0"})
    void refusesMalformedTokenWithoutQuotingIt(String content) throws IOException {
        Path file = Files.writeString(directory.resolve("token"), content);

        assertThatThrownBy(() -> resolveEndpoint(file))
                .hasMessage(file + " must hold only the token, as one line of ASCII text");
    }

    @Test
    void doesNotQuoteTokenThatIsPassedAsFileName() {
        assertThatThrownBy(() -> resolveEndpoint(Path.of(TOKEN)))
                .isInstanceOf(CommandException.class)
                .hasMessageNotContaining(TOKEN);
    }

    private static Endpoint resolveEndpoint(Path tokenFile) throws IOException {
        return CommandLine.populateCommand(
                        new EndpointOptions(), "--url=https://git.example.com", "--token-file=" + tokenFile)
                .resolveEndpoint();
    }
}
