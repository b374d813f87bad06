package io.gridcast.provisioning.config;

/** Invalid operator input. The message is one line that names the cause. */
public final class ConfigurationException extends IllegalArgumentException {
  public ConfigurationException(String message) {
    super(message);
  }
}
