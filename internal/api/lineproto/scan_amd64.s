//go:build !purego

#include "textflag.h"
#include "go_asm.h"

#define SPREAD(bits, x, y) \
	MOVQ         $bits, AX \
	VMOVQ        AX, x     \
	VPBROADCASTQ x, y

// OTHERS sets a bit of r for each of the 32 bytes at SI that is no digit.
#define OTHERS(r) \
	VMOVDQU   (SI), Y0    \
	VPSUBB    Y15, Y0, Y0 \
	VPMINUB   Y14, Y0, Y1 \
	VPCMPEQB  Y0, Y1, Y0  \
	VPMOVMSKB Y0, r       \
	NOTL      r

// NUMBER puts in AX the number that the last n bytes of Y0 spell, for n up to 19. It changes DX.
#define NUMBER(n) \
	VPSUBB       Y15, Y0, Y0            \
	VPAND        (R8)(n*1), Y0, Y0      \
	VPMADDUBSW   Y12, Y0, Y0            \
	VPMADDWD     Y11, Y0, Y0            \
	VPACKUSDW    Y0, Y0, Y0             \
	VPMADDWD     Y10, Y0, Y0            \
	VPMULUDQ     Y9, Y0, Y1             \
	VPSRLQ       $32, Y0, Y0            \
	VPADDQ       Y1, Y0, Y0             \
	VEXTRACTI128 $1, Y0, X1             \
	VMOVQ        X0, DX                 \
	MOVQ         $10000000000000000, AX \
	IMULQ        AX, DX                 \
	VMOVQ        X1, AX                 \
	ADDQ         DX, AX

// func scanLines(s *scanner)
//
// DI is s, SI the byte at hand, R8 edges, R9 the last place at which a field may begin, and R10 counts the fields.
// s.at and s.lines change only once a line has proved plain.
TEXT ·scanLines(SB), NOSPLIT, $0-8
	MOVQ s+0(FP), DI
	SPREAD(0x3030303030303030, X15, Y15)
	SPREAD(0x0909090909090909, X14, Y14)
	SPREAD(0x3d3d3d3d3d3d3d3d, X13, Y13)
	SPREAD(0x010a010a010a010a, X12, Y12)
	SPREAD(0x0001006400010064, X11, Y11)
	SPREAD(0x0001271000012710, X10, Y10)
	SPREAD(100000000, X9, Y9)
	VPXOR X8, X8, X8
	LEAQ  ·edges(SB), R8
	MOVQ  scanner_text(DI), SI
	MOVQ  scanner_text+8(DI), R9
	LEAQ  -const_scanAfter(SI)(R9*1), R9
	ADDQ  scanner_at(DI), SI
	XORL  R10, R10
	MOVQ  R10, scanner_lines(DI)

field:
	CMPQ SI, R9
	JA   done
	CMPL R10, $const_scanFields
	JAE  done

	// A post has waited for its tick, and has left the cache.
	PREFETCHT0 const_scanAhead(SI)
	PREFETCHT0 (const_scanAhead+64)(SI)

	// The key, as in nameTable.read.
	VMOVDQU      (SI), Y0
	VPCMPEQB     Y13, Y0, Y1
	VPMOVMSKB    Y1, AX
	TZCNTL       AX, AX
	JCS          done
	LEAQ         1(SI)(AX*1), SI
	NEGQ         AX
	VPAND        63(R8)(AX*1), Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPXOR        X0, X1, X1
	VMOVQ        X1, AX
	VPEXTRQ      $1, X1, BX
	MOVQ         $const_hashEven, CX
	IMULQ        CX, AX
	MOVQ         $const_hashOdd, CX
	IMULQ        CX, BX
	ADDQ         BX, AX
	SHRQ         $(64-const_nameSlotBits), AX

probe:
	IMUL3L $knownName__size, AX, BX
	VPXOR  (scanner_names+nameTable_slots+knownName_start)(DI)(BX*1), Y0, Y1
	VPTEST Y1, Y1
	JNE    collision
	MOVL   AX, scanner_ids(DI)(R10*4)

	// R11 is 1 for a minus, R12 for a point and R13 for an i. BX counts the digits, and CX those after the point.
	XORL     R11, R11
	XORL     R12, R12
	XORL     R13, R13
	CMPB     (SI), $0x2d
	SETEQ    R11
	ADDQ     R11, SI
	OTHERS(AX)
	TZCNTL   AX, DX
	BLSRL    AX, BX
	CMPB     (SI)(DX*1), $0x2e
	SETEQ    R12
	CMOVLEQ  BX, AX
	TZCNTL   AX, BX
	ADDQ     BX, SI
	SUBL     R12, BX
	MOVL     BX, CX
	SUBL     DX, CX
	LEAL     -1(BX), AX
	CMPL     AX, $const_maxDigits
	JAE      done
	MOVQ     SI, AX
	SUBQ     R12, AX
	VMOVDQU  -32(AX), Y0
	VMOVDQU  (R8)(CX*1), Y1
	VPBLENDVB Y1, -32(SI), Y0, Y0
	NUMBER(BX)
	CMPB     (SI), $0x69
	SETEQ    R13
	ADDQ     R13, SI
	MOVB     R13, (scanner_ids+3)(DI)(R10*4)
	CMPL     BX, $15
	JA       long
	LEAL     (R11)(R12*2), DX
	NEGL     R13
	TESTL    DX, R13
	JNE      oddInteger

short:
	LEAQ       ·powersOfTen(SB), DX
	VCVTSI2SDQ AX, X8, X0
	VDIVSD     (DX)(CX*8), X0, X0

store:
	VMOVQ   X0, AX
	SHLQ    $63, R11
	ORQ     R11, AX
	MOVQ    AX, scanner_values(DI)(R10*8)
	INCL    R10
	MOVBLZX (SI), AX
	INCQ    SI
	CMPL    AX, $0x2c
	JEQ     field
	CMPL    AX, $0x20
	JNE     done

	// The timestamp, and the line's end.
	OTHERS(BX)
	TZCNTL  BX, BX
	LEAL    -1(BX), AX
	CMPL    AX, $const_maxDigits
	JAE     done
	ADDQ    BX, SI
	VMOVDQU -32(SI), Y0
	NUMBER(BX)
	CMPB    (SI), $0x0a
	JNE     carriageReturn

lineEnd:
	INCQ  SI
	CMPQ  AX, scanner_low(DI)
	JB    done
	CMPQ  AX, scanner_high(DI)
	JA    done
	IMULQ scanner_unit(DI), AX
	MOVQ  scanner_lines(DI), BX
	MOVQ  AX, scanner_times(DI)(BX*8)
	MOVL  R10, scanner_ends(DI)(BX*4)
	INCQ  BX
	MOVQ  BX, scanner_lines(DI)
	MOVQ  SI, AX
	SUBQ  scanner_text(DI), AX
	MOVQ  AX, scanner_at(DI)

	// The next line must have the same device.
	MOVQ scanner_key(DI), BX
	MOVQ scanner_key+8(DI), CX
	LEAQ (SI)(CX*1), AX
	CMPQ AX, R9
	JA   done

device:
	VMOVDQU   (SI), Y0
	VPCMPEQB  (BX), Y0, Y0
	VPMOVMSKB Y0, DX
	NOTL      DX
	CMPQ      CX, $32
	JBE       lastOfDevice
	TESTL     DX, DX
	JNE       done
	ADDQ      $32, SI
	ADDQ      $32, BX
	SUBQ      $32, CX
	JMP       device

lastOfDevice:
	MOVQ  AX, SI
	BZHIL CX, DX, DX
	JEQ   field

done:
	VZEROUPPER
	RET

collision:
	CMPQ (scanner_names+nameTable_slots+knownName_length)(DI)(BX*1), $0
	JEQ  done
	INCL AX
	ANDL $(const_nameSlots-1), AX
	JMP  probe

	// An integer with a point is none, and one that is zero has no sign.
oddInteger:
	TESTL R12, R12
	JNE   done
	TESTQ AX, AX
	JNE   short
	JMP   done

	// As in longQuotient. So long an integer may be inexact.
long:
	TESTL      R13, R13
	JNE        done
	LEAQ       ·longDivisors(SB), R12
	LZCNTQ     AX, BX
	SHLXQ      BX, AX, DX
	MOVQ       DX, AX
	SHRQ       $2, DX
	SHLQ       $62, AX
	DIVQ       (R12)(CX*8)
	TESTQ      DX, DX
	SETNE      R13
	ORQ        R13, AX
	VCVTSI2SDQ AX, X8, X0
	MOVQ       (8*const_maxDigits+8)(R12)(CX*8), AX
	SUBQ       BX, AX
	SHLQ       $52, AX
	VMOVQ      AX, X1
	VMULSD     X1, X0, X0
	JMP        store

carriageReturn:
	CMPW (SI), $0x0a0d
	JNE  done
	INCQ SI
	JMP  lineEnd
