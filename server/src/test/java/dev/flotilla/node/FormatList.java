package dev.flotilla.node;

import com.google.common.reflect.ClassPath;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import dev.flotilla.protocol.OrderMethod;
import dev.flotilla.runtime.Release;
import dev.flotilla.sqlite.Edition;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.sqlite.metadata.WriterVersion;
import dev.flotilla.transport.Method;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** Lists what can be seen of a build's stored and wire formats, one fact on each line. */
final class FormatList {
  private static final String ROOT = "dev.flotilla.";

  /** Their constants of the types char and byte are the tags of keys and the kinds of frames. */
  private static final Pattern TAGGING =
      Pattern.compile(
          "(catalog|control|fleet|host|job|pages|protocol|raft|routing|shard|storage|transport|usage)\\..*");

  /** These lay bytes out by hand, so all their numbers count. */
  private static final Set<String> CODECS =
      Set.of(
          "storage.log.Frame",
          "pages.CommitEntry",
          "pages.PageCodec",
          "pages.PagePatch",
          "pages.PackedRevisions",
          "shard.QueryCodec");

  private final SortedSet<String> facts = new TreeSet<>();

  private FormatList() {}

  static SortedSet<String> ofThisBuild() throws IOException, ReflectiveOperationException {
    FormatList list = new FormatList();
    list.facts.add(
        "sqlite "
            + WriterVersion.of(Sqlite.load(), Edition.atLevel(Release.THIS.newestLevel()))
                .withWordsChecked(true)
                .value());
    String product = Node.class.getProtectionDomain().getCodeSource().getLocation().getPath();
    for (ClassPath.ClassInfo info :
        ClassPath.from(Node.class.getClassLoader()).getTopLevelClassesRecursive("dev.flotilla")) {
      if (info.url().getPath().startsWith(product) && !info.getName().endsWith("package-info")) {
        list.add(info.load(), info.getName().substring(ROOT.length()));
      }
    }
    return list.facts;
  }

  private void add(Class<?> type, String name) throws ReflectiveOperationException {
    if (name.startsWith("wire.") && name.endsWith("Proto")) {
      FileDescriptor file = (FileDescriptor) type.getMethod("getDescriptor").invoke(null);
      file.getMessageTypes().forEach(this::add);
      file.getEnumTypes().forEach(this::add);
    } else if (TAGGING.matcher(name).matches()) {
      for (Field field : type.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
          addConstant(name, field);
        }
      }
    }
  }

  private void add(Descriptor message) {
    for (FieldDescriptor field : message.getFields()) {
      FieldDescriptorProto it = field.toProto();
      facts.add(
          "field %s %s %s %s %s"
              .formatted(
                  message.getFullName(),
                  it.getNumber(),
                  it.getLabel(),
                  it.getType(),
                  it.getTypeName())
              .strip());
    }
    message.getNestedTypes().forEach(this::add);
    message.getEnumTypes().forEach(this::add);
  }

  private void add(EnumDescriptor type) {
    type.getValues().forEach(it -> facts.add("enum " + it.getFullName() + " " + it.getNumber()));
  }

  private void addConstant(String owner, Field field) throws IllegalAccessException {
    String constant =
        "constant " + field.getDeclaringClass().getSimpleName() + "." + field.getName() + " ";
    switch (field.get(null)) {
      case Method<?, ?> call -> facts.add("call " + call.number() + " " + call.name());
      case OrderMethod<?, ?> order ->
          facts.add("order " + order.carrier().number() + " " + order.carrier().name());
      case Character tag -> facts.add(constant + (int) tag);
      case Byte kind -> facts.add(constant + kind);
      case Integer number when CODECS.contains(owner) || field.getName().contains("FORMAT") ->
          facts.add(constant + number);
      case null, default -> {}
    }
  }
}
