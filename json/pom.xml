<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.gridcast</groupId>
    <artifactId>gridcast-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>gridcast-json</artifactId>
  <name>Gridcast JSON</name>
  <description>The JSON and text forms of the grid application's messages.</description>

  <dependencies>
    <dependency>
      <groupId>io.gridcast</groupId>
      <artifactId>gridcast-grid</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
  </dependencies>
</project>
