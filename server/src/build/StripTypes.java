import com.caoccao.javet.swc4j.Swc4j;
import com.caoccao.javet.swc4j.enums.Swc4jMediaType;
import com.caoccao.javet.swc4j.enums.Swc4jParseMode;
import com.caoccao.javet.swc4j.enums.Swc4jSourceMapOption;
import com.caoccao.javet.swc4j.options.Swc4jTranspileOptions;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Turns the console's TypeScript into what browsers run, so that a build needs no Node. It checks
 * no types: the lint does. The arguments are the folder to read and the folder to write.
 */
final class StripTypes {
  public static void main(String[] folders) throws Exception {
    Path output = Files.createDirectories(Path.of(folders[1]));
    try (DirectoryStream<Path> sources = Files.newDirectoryStream(Path.of(folders[0]), "*.ts")) {
      for (Path source : sources) {
        Swc4jTranspileOptions options =
            new Swc4jTranspileOptions()
                .setSpecifier(source.toUri().toURL())
                .setMediaType(Swc4jMediaType.TypeScript)
                .setParseMode(Swc4jParseMode.Module)
                .setSourceMap(Swc4jSourceMapOption.None);
        Files.writeString(
            output.resolve(source.getFileName().toString().replace(".ts", ".js")),
            new Swc4j().transpile(Files.readString(source), options).getCode());
      }
    }
  }
}
