package io.gridcast.upgrade.jar;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;

/** Replaces internal names of Gridcast's classes in the constant pool, descriptors included. */
record ClassRenamer(Map<String, String> newNames) {
  private static final Pattern CLASS_NAME = Pattern.compile("io/gridcast/[\\w/$]+");

  boolean hasOldName(byte[] classFile) {
    String content = new String(classFile, StandardCharsets.ISO_8859_1);
    return newNames.keySet().stream().anyMatch(content::contains);
  }

  ClassNode readClass(byte[] classFile) {
    ClassNode type = new ClassNode();
    new ClassReader(classFile) {
      @Override
      public @Nullable String readUTF8(int offset, char[] buffer) {
        String text = super.readUTF8(offset, buffer);
        return text == null ? null : replaceNames(text);
      }
    }.accept(type, ClassReader.EXPAND_FRAMES);
    return type;
  }

  private String replaceNames(String text) {
    return CLASS_NAME
        .matcher(text)
        .replaceAll(
            name -> Matcher.quoteReplacement(newNames.getOrDefault(name.group(), name.group())));
  }
}
