<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.gridcast</groupId>
    <artifactId>gridcast-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>gridcast-audit</artifactId>
  <name>Gridcast audit</name>
  <description>A black-box recorder and checker, independent of the benchmark's.</description>

  <dependencies>
    <dependency>
      <groupId>io.gridcast</groupId>
      <artifactId>gridcast-grid</artifactId>
    </dependency>
    <dependency>
      <groupId>io.gridcast</groupId>
      <artifactId>gridcast-host</artifactId>
    </dependency>
    <!-- Only the package "scenario" uses it, for the hostile replica. -->
    <dependency>
      <groupId>io.gridcast</groupId>
      <artifactId>gridcast-hostile</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>

  <build>
    <finalName>gridcast-audit</finalName>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
              <overWriteReleases>true</overWriteReleases>
              <stripVersion>true</stripVersion>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
